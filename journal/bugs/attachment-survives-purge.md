# Deleted attachments survived a purge in four ways

- **Found by:** the simulator.
- **Symptom:** A device, or the bucket, kept bytes after `erased_before` had passed.
- **Cause:** (1) The sweep spared what a concurrent proposal listed. (2) An upload's hashes arrived after the sweep, and created the file again.
  (3) The only host that knew an object had lost its disk. (4) An eviction was not synced, and a group without files runs no sweep.
  Also, owners returned the marker of a deleted object to each other forever, so a purge never finished.
- **Fix:** A purge's sweep ignores other proposals; an erased upload ends; a deletion lists the id's other objects; evictions are synced;
  and a host adopts a retired generation only while its object exists.
- **Test:** `PURGE_ERASES_ATTACHMENTS`, and `BucketAttachmentsTest.fleetStoresOneObjectThroughALostHostAndADrainUntilAPurge`.
- **Cost:** One listing of the bucket for each erased attachment.
