# A corrupt snapshot and a key rotation deadlocked two members

- **Found by:** simulator seed 2079925; a model that tested the known issues independently diagnosed it on real
  processes.
- **Symptom:** No write passed between a member with a corrupt snapshot and its inviter, which was restored to before
  that join and had rotated the key.
- **Cause:** The member could replace the snapshot only with the new key. The inviter granted none, because the member's
  admission followed the corrupt snapshot in the log.
- **Fix:** A writer that awaits a key truncates its log at the lost item and reattaches its commits, which moves the
  control records ahead of them.
- **Test:** `RestoredInviterTest.writesCrossAfterAKeyRotation`.
- **Cost:** Until the key arrives, each new control record causes another rewrite of the later log items, and a reload.
- **Failed attempt:** The truncation alone changed nothing, because a read that met the placeholder of the lost item
  also withheld the intact items before it.
