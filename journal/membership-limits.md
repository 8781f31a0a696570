# Limits of membership that are no bugs

A model that listed the known bugs included these. Each is either unavoidable, or documented behaviour that contradicts no
promise.

## Unavoidable

| Limit | Why | Stated in |
| --- | --- | --- |
| A sole host that lacks the new host list endorses a recovery key alone | It sees the same as in a fleet that has not grown. The added hosts could wait for it only by waiting forever for one that is gone. | threat-model.md, Exact conditions |
| Restored or cloned admitters accept a use twice | [Both runs look the same](use-limits.md#what-cannot-be-detected). | The same |
| A host that was initialized under a fast clock rejects limited invitations | It [looks like a slow clock](use-limits.md#a-data-directory-that-is-dated-in-the-future), under which a used invitation would pass as new. | The host's error names the offset |
| A void deletion erases a write after 30 days | Erasure is promised by a deadline, and [the voiding record can come later](group-deletion.md#what-no-rule-can-provide). | threat-model.md, Exact conditions |
| Removed members and former admins act through machines that lack the removal; an undelivered removal by a former admin is void | Those machines work offline, and [receive the same bytes](membership-resolution.md#a-removal-by-an-admin-that-is-being-removed) as in a legitimate run. | The same, and Parties |
| Modified software on a device that was told of such a void removal still reads | Only that device knows that the removal came first, and it withholds that. | The same |
| A removal by an unconfirmed admin is void until its confirmation | The same records come from the holder of a leaked invitation, whose removals the revocation must undo. Only the confirmation tells the two apart. | membership.md, Removal |
| A removed admin device regains control without witnesses | [The two histories are symmetric](witnessed-records.md#what-no-rule-can-provide). | threat-model.md, Exact conditions |
| A later member's log receives deleted values, or it keeps the rows of a wrong snapshot | [See the arguments](deleted-values.md#what-no-rule-can-provide). | The same |
| A writer's item of a later format blocks an outdated device until its author's removal, and is skipped afterward. A snapshot that names commits which nobody wrote blocks for good. | Such a device cannot tell a false claim from [a genuine item, or the last copy of a write](later-formats.md). | format-replication.md, Later formats; threat-model.md |
| Invitations outlast their lifetime if a sole host's clock is slow, or those of most hosts are fast | No better clock exists. | membership.md, Invitations |

## By design

| Limit | Stated in |
| --- | --- |
| An unconfirmed device gets no new rows until an admin confirms it, and so none if every admin's device is lost and there is no recovery key. It may be the removed member's. | membership.md, Removal and Restored devices |
| A device that forgot the group returns to its role with any invitation. It still has its key, and only a removal ends that. | membership.md, Invitations |
| An invitation is a bearer secret, by default for 7 days and any number of devices. A closure ends its access to keys but refuses no admission; a device that is still admitted gets its keys from a member. | The same |
| A limited invitation needs a majority of its hosts. | The same |
| Erasure of a deleted group waits for receipts and a second clock, and a host's files keep ciphertext until a compaction. | membership.md, Deletion |
| The control records' limit bounds the number of key rotations. | membership.md, Hosting |
| A group has no recovery key unless the app creates one. | membership.md, Recovery |
| Rows on a device are unencrypted, and later members receive deleted keys and dropped tables. Local sharing and the writer lookup reveal addresses and keys. A modified host can ignore expiry and removal, and a modified writer can sign any rows, define triggers or withhold a key. There was no external audit. | threat-model.md |
| The HTTP API has no TLS. | http-api.md |
