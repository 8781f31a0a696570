# Two `forget(false)` calls erased a write

- **Found by** a model that tested the known issues independently.
- **Symptom.** Without hosts and with the admin offline, the author of a replicated write forgot the group, and then its only holder did.
- **Cause.** Received commits were protected only in hosted groups.
- **Fix.** `ForgetCheck` refuses while another member may lack a commit that no connected writer holds. A first fix also counted the confirmations of disconnected writers, so the author could forget the group after its only holder had.
- **Test.** `MemberManagementTest#lastHolderCannotForgetAWriteThatAnOfflineMemberLacks`, `StatusClaimTest#authorAndOnlyHolderCannotBothForget`
- **Cost.** In a group of three or more without hosts, an offline writer may have to reconnect before `forget(false)`. Two connected writers that call it within one network delay still count each other.
