# `fleet add` failed after a restore of the fleet directory

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** Every `fleet add` exited with 2, because its id was in use. In a unit test, it gave a new host the key of a drained one.
- **Cause:** The id was the number of known hosts, and a restored directory lacks some former lists.
- **Fix:** The command skips each id that a list or a key file has.
- **Test:** `FleetDirectoryTest`.
- **Cost:** An interrupted `fleet add` leaves an unused key file and number.
