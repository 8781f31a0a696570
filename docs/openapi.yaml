openapi: 3.1.0
info:
  title: DunDB device API
  version: '1'
  description: The HTTP API of `dundb node`. See http-api.md for limits, errors and streams.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security:
  - token: []
paths:
  /v1/groups:
    post:
      operationId: createGroup
      summary: Found a group.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                schema: {type: array, items: {type: string}, description: "One CREATE statement per element."}
                recoverable: {type: boolean, description: "Return a recovery_key."}
      responses:
        '201':
          description: Created
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listGroups
      summary: List the groups, pending joins included.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [groups, unreadable_group_ids]
                properties:
                  groups: {type: array, items: {$ref: '#/components/schemas/Status'}}
                  unreadable_group_ids: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/joins:
    post:
      operationId: joinGroup
      summary: Redeem an invitation. Returns at once, also offline. Idempotent.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [invitation]
              properties:
                invitation: {type: string}
      responses:
        '202':
          description: Accepted
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        default: {$ref: '#/components/responses/Error'}
  /v1/imports:
    post:
      operationId: importGroup
      summary: Found a group from a SQLite file.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/vnd.sqlite3: {}
      responses:
        '201':
          description: Created
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: forgetGroup
      summary: Erase the group from this device only.
      parameters:
        - {name: discard_unreplicated, in: query, schema: {type: boolean, default: false}}
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/deletion:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: deleteGroup
      summary: Delete the group on every member and host. Needs an admin.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/status:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: getStatus
      summary: Get the status, now or when a condition holds, the join is rejected or the time is up.
      parameters:
        - {name: wait, in: query, schema: {enum: [writable, replicated, caught_up]}}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 0, default: 30000}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/execute:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: execute
      summary: Run one transaction. The response is the acknowledgement.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [statements]
              properties:
                statements: {type: array, items: {$ref: '#/components/schemas/Statement'}}
                idempotency_key: {type: string, description: "A retry must repeat the same statements."}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Commit'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/query:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: query
      summary: Run a read-only statement and stream its rows.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Statement'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Result'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/schema:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    put:
      operationId: ensureSchema
      summary: Declare the app's whole schema, and add what is missing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [schema]
              properties:
                schema: {type: array, items: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Commit'}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: getSchema
      summary: List the CREATE statements.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [schema]
                properties:
                  schema: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/tables:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: listTables
      summary: List the table names.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/seed:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: seed
      summary: Insert default rows, except those that any device has ever written or deleted.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [statements]
              properties:
                statements: {type: array, items: {$ref: '#/components/schemas/Statement'}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Commit'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/migrations:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: listMigrations
      summary: List the names of the group's migrations, oldest first.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [migrations]
                properties:
                  migrations: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: migrate
      summary: Run a named migration, with the effect of one run however many devices run it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, statements]
              properties:
                name: {type: string, minLength: 1, maxLength: 255}
                statements: {type: array, items: {$ref: '#/components/schemas/Statement'}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [applied]
                properties:
                  applied: {type: boolean, description: "False if the group already had the migration."}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/last-change:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: getLastChange
      summary: Get who last changed a row, and when.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, primary_key]
              properties:
                table: {type: string}
                primary_key: {type: array, items: {$ref: '#/components/schemas/Value'}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [last_change]
                properties:
                  last_change: {$ref: '#/components/schemas/RowChange'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/conflicts:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: listConflicts
      summary: List what concurrent changes have overridden or left inconsistent.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [conflicts]
                properties:
                  conflicts: {type: array, items: {$ref: '#/components/schemas/Conflict'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/conflicts/{conflict_id}:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: conflict_id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: dismissConflict
      summary: Remove a conflict from the list of this device.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/events:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: watchGroup
      summary: Stream the events status, tables, members and conflicts.
      responses:
        '200':
          description: OK
          content:
            text/event-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/live-query:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: watchQuery
      summary: Stream a result event now and whenever the result changes, and an error event when the query fails.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Statement'}
      responses:
        '200':
          description: OK
          content:
            text/event-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/export:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: exportGroup
      summary: Download the tables as a plain SQLite file.
      parameters:
        - {name: attachments, in: query, schema: {type: boolean, default: true}, description: "Whether the file holds the bytes of attachments."}
      responses:
        '200':
          description: OK
          content:
            application/vnd.sqlite3: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/attachments:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: getAttachmentUsage
      summary: Show the totals of the group's attachments on this device.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [local_bytes, cached_bytes, cache_limit_bytes, unreplicated_count, unsent_bytes]
                properties:
                  local_bytes: {type: integer}
                  cached_bytes: {type: integer, description: "The part of local_bytes that the device may evict."}
                  cache_limit_bytes: {type: integer, description: "For all groups together."}
                  unreplicated_count: {type: integer}
                  unsent_bytes: {type: integer}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: addAttachment
      summary: Store up to 2 GiB on this device, and start to replicate them. Needs a writer.
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        '201':
          description: Created
          content:
            application/json:
              schema:
                type: object
                required: [attachment, size]
                properties:
                  attachment: {type: string, description: "The reference, for a TEXT ATTACHMENT column."}
                  size: {type: integer}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/attachments/{reference}:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: reference, in: path, required: true, schema: {type: string}}
    get:
      operationId: readAttachment
      summary: Read an attachment, and download the parts that this device lacks.
      parameters:
        - {name: Range, in: header, schema: {type: string}, description: "One range of bytes."}
        - {name: timeout_ms, in: query, schema: {type: integer, default: 10000}, description: "The longest wait in which nothing arrives."}
      responses:
        '200':
          description: OK
          content:
            application/octet-stream: {}
        '206':
          description: The requested range
          content:
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/attachments/{reference}/status:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: reference, in: path, required: true, schema: {type: string}}
    get:
      operationId: getAttachmentStatus
      summary: Show the size and the progress of an attachment.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AttachmentStatus'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/attachments/{reference}/prefetch:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: reference, in: path, required: true, schema: {type: string}}
    post:
      operationId: prefetchAttachment
      summary: Download an attachment into the cache, in the background.
      responses:
        '202':
          description: Accepted
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AttachmentStatus'}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/invitations:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: createInvitation
      summary: Create an invitation. Needs an admin, except with link_device.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                role: {$ref: '#/components/schemas/Role'}
                expires_in_seconds: {type: integer, minimum: 1, description: "Default: 7 days; 15 minutes with link_device."}
                max_uses: {type: integer, minimum: 1, description: "Default: no limit; 1 with link_device."}
                link_device: {type: boolean}
      responses:
        '201':
          description: Created
          content:
            application/json:
              schema:
                type: object
                required: [invitation_id, invitation]
                properties:
                  invitation_id: {type: string}
                  invitation: {type: string}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listInvitations
      summary: List the invitations, without their secrets.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [invitations]
                properties:
                  invitations: {type: array, items: {$ref: '#/components/schemas/Invitation'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/invitations/{invitation_id}:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: invitation_id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: revokeInvitation
      summary: Stop further admissions with an invitation.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/peers:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: listPeers
      summary: List the connected hosts and devices.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [peers]
                properties:
                  peers: {type: array, items: {$ref: '#/components/schemas/Peer'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/members:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: listMembers
      summary: List the present members.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [members]
                properties:
                  members: {type: array, items: {$ref: '#/components/schemas/Member'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/members/{member_id}:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: member_id, in: path, required: true, schema: {type: string}}
    patch:
      operationId: changeRole
      summary: Change the role of a member. Needs an admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role]
              properties:
                role: {$ref: '#/components/schemas/Role'}
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: removeMember
      summary: Remove all devices of a member. Needs an admin.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/devices/{device_id}:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: device_id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: removeDevice
      summary: Remove one device. Needs an admin, unless it belongs to the same member.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/devices/{device_id}/confirmation:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
      - {name: device_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: confirmDevice
      summary: Give new keys to a device that was admitted concurrently with a removal.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/key-rotation:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: rotateKey
      summary: Encrypt later commits under a new content key. Needs an admin.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/storage:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: getStorage
      summary: Read the group's size and what has been erased. Waits up to 6 s for a connected host.
      responses:
        '200':
          description: The storage
          content:
            application/json:
              schema:
                type: object
                required: [local_bytes, hosted_bytes, quota_bytes, retention_seconds, erased_before]
                properties:
                  local_bytes: {type: integer}
                  hosted_bytes: {type: [integer, 'null']}
                  quota_bytes: {type: [integer, 'null']}
                  retention_seconds: {type: integer}
                  erased_before: {type: [string, 'null'], format: date-time}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/retention:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    put:
      operationId: setRetention
      summary: Set how long deleted and overwritten values stay in the encrypted log. Needs an admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [retention_seconds]
              additionalProperties: false
              properties:
                retention_seconds: {type: integer, minimum: 1, maximum: 315360000}
      responses:
        '200':
          description: The new period
          content:
            application/json:
              schema:
                type: object
                required: [retention_seconds]
                properties:
                  retention_seconds: {type: integer}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/purge:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: purge
      summary: Erase all deleted and overwritten values now. Needs an admin.
      responses:
        '202':
          description: The purge is done when the storage's erased_before has passed requested_at.
          content:
            application/json:
              schema:
                type: object
                required: [requested_at]
                properties:
                  requested_at: {type: string, format: date-time}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/feature-level:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    put:
      operationId: requireFeatureLevel
      summary: Raise the feature level now, so that devices of an older release must upgrade. Needs an admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [level]
              additionalProperties: false
              properties:
                level: {type: integer, minimum: 1}
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/leave:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: leaveGroup
      summary: End the membership. The local data stays readable.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/recovery:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: recoverAdmin
      summary: Become the most senior device of the founder's member with the recovery key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [recovery_key]
              properties:
                recovery_key: {type: string}
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/recovery-key:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: createRecoveryKey
      summary: Add the first recovery key, or replace the present one.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                recovery_key: {type: string, description: "The present key, if the group has one."}
      responses:
        '201':
          description: Created
          content:
            application/json:
              schema:
                type: object
                required: [recovery_key, active]
                properties:
                  recovery_key: {type: string}
                  active: {type: boolean, description: "False until the witnesses have stored it."}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/recovery-key/check:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    post:
      operationId: checkRecoveryKey
      summary: Tell whether a recovery key is in effect.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [recovery_key]
              properties:
                recovery_key: {type: string}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [active]
                properties:
                  active: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{group_id}/fleet:
    parameters:
      - {name: group_id, in: path, required: true, schema: {type: string}}
    put:
      operationId: changeFleet
      summary: Host the group on a fleet. Needs an admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                credential: {type: string, description: "An authorization of this group from the fleet's backend, or the credential field of client.json. Default: the fleet of this node."}
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/device:
    get:
      operationId: getDevice
      summary: Get the id and the addresses of the device.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [device_id, addresses]
                properties:
                  device_id: {type: string}
                  addresses: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/device/mode:
    put:
      operationId: setMode
      summary: Switch between foreground and background mode.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                background: {type: boolean}
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/push-token:
    put:
      operationId: setPushToken
      summary: Give the hosts of all groups the token by which they wake this device.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [token]
              properties:
                token: {type: string, minLength: 1, description: 'Opaque; at most 1,024 bytes.'}
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deletePushToken
      summary: Make the hosts delete the push token.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/account:
    get:
      operationId: getAccount
      summary: Get the status of the account, now or when it is synced, has ended or the time is up.
      parameters:
        - {name: wait, in: query, schema: {enum: [synced]}}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 0, default: 30000}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AccountStatus'}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createAccount
      summary: Create an account for the device's present and later groups. No device keeps its key.
      responses:
        '201':
          description: Created
          content:
            application/json:
              schema:
                type: object
                required: [account_key, hosted]
                properties:
                  account_key: {type: string}
                  hosted: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: detachAccount
      summary: Detach this device from its account. It keeps its groups.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/account/restore:
    post:
      operationId: restoreAccount
      summary: Get all groups of an account with its key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [account_key]
              properties:
                account_key: {type: string}
      responses:
        '202':
          description: Accepted
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AccountStatus'}
        default: {$ref: '#/components/responses/Error'}
  /v1/account/link-codes:
    post:
      operationId: createLinkCode
      summary: Create a code that links one device to the account within 15 minutes.
      responses:
        '201':
          description: Created
          content:
            application/json:
              schema:
                type: object
                required: [link_code]
                properties:
                  link_code: {type: string}
        default: {$ref: '#/components/responses/Error'}
  /v1/account/link:
    post:
      operationId: linkAccount
      summary: Get all groups of an account with a link code.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [link_code]
              properties:
                link_code: {type: string}
      responses:
        '202':
          description: Accepted
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AccountStatus'}
        default: {$ref: '#/components/responses/Error'}
  /v1/account/key:
    put:
      operationId: replaceAccountKey
      summary: Replace the account key, given the present one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [account_key]
              properties:
                account_key: {type: string}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [account_key]
                properties:
                  account_key: {type: string}
        default: {$ref: '#/components/responses/Error'}
  /v1/account/devices/{device_id}:
    parameters:
      - {name: device_id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: removeAccountDevice
      summary: Remove another device from the account and from every group.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [removed_device_ids]
                properties:
                  removed_device_ids: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/device/sync:
    post:
      operationId: syncOnce
      summary: Sync until every group is caught up and replicated.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [timeout_ms]
              properties:
                timeout_ms: {type: integer, minimum: 1}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [synced]
                properties:
                  synced: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
  /v1/device/network-change:
    post:
      operationId: reportNetworkChange
      summary: Redial at once, because the network has changed.
      responses:
        '204':
          description: No content
        default: {$ref: '#/components/responses/Error'}
  /v1/qr-code:
    post:
      operationId: encodeQrCode
      summary: Encode ASCII text as a QR code.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [text]
              properties:
                text: {type: string}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [rows]
                properties:
                  rows: {type: array, items: {type: string}, description: "One character per module; 1 is dark."}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Error:
      description: A failure
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
  schemas:
    AttachmentStatus:
      type: object
      required: [size, local_bytes, unsent_bytes, replicated]
      properties:
        size: {type: integer}
        local_bytes: {type: integer, description: "What can be read offline."}
        unsent_bytes: {type: integer, description: "What this device has yet to upload."}
        replicated: {type: boolean, description: "This device waits for no confirmation of it."}
    Role:
      enum: [admin, writer, reader]
    Value:
      description: A SQL value. An object is a BLOB; a boolean is stored as 0 or 1.
      type: ['null', number, boolean, string, object]
      required: [base64]
      properties:
        base64: {type: string}
    Status:
      type: object
      required: [group_id, name, device_id, member_id, state, tables_total, tables_synced, bytes_received, bytes_total, connected_peers, caught_up, last_synced_at, unreplicated_commits, replicated, last_error, feature_level, outdated_device_ids, outdated_host_ids]
      properties:
        group_id: {type: string}
        name: {type: [string, 'null']}
        device_id: {type: string}
        member_id: {type: [string, 'null'], description: "Null until the device is admitted."}
        state: {enum: [CONNECTING, AWAITING_FOUNDING_RECORD, FETCHING_HISTORIES, WRITABLE, READ_ONLY, REJECTED, REMOVED]}
        tables_total: {type: [integer, 'null']}
        tables_synced: {type: integer}
        bytes_received: {type: integer}
        bytes_total: {type: [integer, 'null']}
        connected_peers: {type: integer}
        caught_up: {type: boolean, description: "Connected, and holds all that its peers have announced."}
        last_synced_at: {type: [string, 'null'], format: date-time}
        unreplicated_commits: {type: integer, description: "Own commits that no other machine has stored or, on a former member, that the members cannot get or decrypt."}
        replicated: {type: boolean, description: "A majority of the hosts, or one other writer without hosts, has stored all that this device has to send."}
        last_error: {$ref: '#/components/schemas/SyncError'}
        feature_level: {type: [integer, 'null'], description: "Which stored formats and features the group may use. Null until the join ends."}
        outdated_device_ids: {type: array, items: {type: string}, description: "The devices that need an upgrade, or whose app caps the level."}
        outdated_host_ids: {type: array, items: {type: string}, description: "The same for the hosts, as far as the present connections show it."}
        recovery_key: {type: string, description: "Only in the response that creates a recoverable group."}
    AccountStatus:
      type: object
      required: [state, hosted, synced, device_ids, pending_group_ids, uncovered_group_ids, last_error]
      properties:
        state: {enum: [NONE, JOINING, ACTIVE, REJECTED, REMOVED]}
        hosted: {type: boolean, description: "Whether hosts store the account; in state NONE, whether they would."}
        synced: {type: boolean, description: "Every change of the account has reached all groups and their hosts."}
        device_ids: {type: array, items: {type: string}}
        pending_group_ids: {type: array, items: {type: string}, description: "The groups that are still arriving, or lack a change of the account."}
        uncovered_group_ids: {type: array, items: {type: string}, description: "The groups that the key does not restore yet."}
        last_error: {$ref: '#/components/schemas/SyncError'}
    SyncError:
      type: [object, 'null']
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
    Statement:
      type: object
      required: [sql]
      properties:
        sql: {type: string}
        params: {type: array, items: {$ref: '#/components/schemas/Value'}}
    Result:
      type: object
      required: [columns, rows]
      properties:
        columns: {type: array, items: {type: string}}
        rows: {type: array, items: {type: array, items: {$ref: '#/components/schemas/Value'}}}
        changed_rows: {type: integer}
    Commit:
      type: object
      required: [commit_id, results, duplicate]
      properties:
        commit_id: {type: [string, 'null'], description: "Null if nothing changed."}
        results: {type: array, items: {$ref: '#/components/schemas/Result'}}
        duplicate: {type: boolean, description: "An earlier commit has the same idempotency key."}
    RowChange:
      type: [object, 'null']
      required: [device_id, member_id, changed_at]
      properties:
        device_id: {type: string}
        member_id: {type: [string, 'null']}
        changed_at: {type: string, format: date-time}
    Conflict:
      type: object
      required: [conflict_id, kind, table, primary_key, lost_values, detected_at]
      properties:
        conflict_id: {type: integer}
        kind: {type: string}
        table: {type: string}
        primary_key: {type: array, items: {$ref: '#/components/schemas/Value'}}
        lost_values: {type: object, additionalProperties: {$ref: '#/components/schemas/Value'}}
        detected_at: {type: string, format: date-time}
    Invitation:
      type: object
      required: [invitation_id, role, expires_at, max_uses, use_count, link_device, revoked]
      properties:
        invitation_id: {type: string}
        role: {$ref: '#/components/schemas/Role'}
        expires_at: {type: string, format: date-time}
        max_uses: {type: [integer, 'null']}
        use_count: {type: integer}
        link_device: {type: boolean}
        revoked: {type: boolean}
    Peer:
      type: object
      required: [machine_id, member_id, host, active]
      properties:
        machine_id: {type: string}
        member_id: {type: [string, 'null'], description: "Null until the device is admitted."}
        host: {type: boolean}
        active: {type: boolean, description: 'False for a standby connection, which carries no commits.'}
    Member:
      type: object
      required: [member_id, role, device_ids, unconfirmed_device_ids]
      properties:
        member_id: {type: string}
        role: {$ref: '#/components/schemas/Role'}
        device_ids: {type: array, items: {type: string}}
        unconfirmed_device_ids: {type: array, items: {type: string}}
    Error:
      type: object
      required: [code, message, retryable]
      properties:
        code: {type: string}
        message: {type: string}
        retryable: {type: boolean}
        statement_index: {type: integer}
        status: {$ref: '#/components/schemas/Status'}
