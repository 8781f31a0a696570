# Two `forget(false)` calls erased a write

- **Found by** a model that tested the known issues independently.
- **Symptom.** Without hosts and with the admin offline, the author of a replicated write forgot the group, and then its only holder did.
- **Cause.** Received commits were protected only in hosted groups.
- **Fix.** `Progress.mayHoldLastCopy` makes a writer refuse while a third member may lack a commit, no third writer has confirmed it, and its author is not connected. The opposite order is still open: an author does not learn that a holder has forgotten the group.
- **Test.** `MemberManagementTest#lastHolderCannotForgetAWriteThatAnOfflineMemberLacks`
- **Cost.** In a group of three or more without hosts, an offline writer may have to reconnect before `forget(false)`.
