# The last holder of a replicated write's key left without seeing it

- **Found by:** a model that fixed `forget(false)`, while it reviewed its own change.
- **Symptom:** A write was `replicated`, and its author was lost. The only other device with a share of its key admitted a
  member and left, through a partitioned host. That member could never decrypt the write.
- **Cause:** One host's confirmation ended a departure, and a former member received no later record.
- **Fix:** The device [grants keys after its departure](departure-before-key-grant.md). `forget(false)` refuses until a host
  has exchanged logs with a majority after the departure, and finds no missing share. That majority has every replicated key.
  If one device remains, [closures](replicated-under-unshared-key.md) need every host here too.
- **Test:** `StatusClaimTest#replicatedWriteIsReadableAfterItsOnlyKeyHolderLeavesThroughAPartitionedHost`,
  `KeyHandoverTest#holderThatLeftThroughAPartitionedHostGrantsItsKeyBeforeItMayForget`
- **Cost:** After `leave`, `forget(false)` takes two more round trips, and refuses without a majority of the hosts.
- **Alternatives:** Holding the departure back until a majority is reachable would keep a device a member against its will.
- **First version:** A model that tested the fix found that a device was never released if its hosts had all been replaced. A writer
  now names the present ones (`KeyHandoverTest#deviceThatLeftBeforeItsLostFleetWasReplacedMayForget`).
