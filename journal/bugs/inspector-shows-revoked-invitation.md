# A revoked invitation looked usable in the inspector

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** Its text and QR code stayed.
- **Cause:** Nothing related them to the list of invitations.
- **Fix:** They disappear when the invitation ends, or the device is no longer an admin.
- **Test:** `InspectorTest#revokedInvitationDisappears`.
- **Cost:** None.
