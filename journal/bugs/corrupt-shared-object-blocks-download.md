# A corrupt shared object blocked the download of a newer snapshot

- **Found by:** the simulator, seed 43100149.
- **Symptom:** a device closed every session after a snapshot's download, and healed after 17 s.
- **Cause:** the download counted an object of an older snapshot as stored. The repair asked for it under the older snapshot's id, which every peer had replaced.
- **Fix:** a corrupt chunk makes each download verify its objects, and so fetch that one.
- **Test:** the seed.
