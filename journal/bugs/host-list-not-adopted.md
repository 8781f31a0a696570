# A fleet counted as settled without the operator's list

- **Found by:** a model that reviewed the fleet's code.
- **Symptom:** `fleet status` exited with 0 although a host had another list of the same version, from before a restore
  of the fleet directory, or although a replaced host could not store the list.
- **Cause:** Only versions were compared. A failure to store the list closed the stream, so the host counted as retired.
- **Fix:** A host returns its list if it differs from the caller's, which `fleet status` reports. It also answers when
  it cannot store a list.
- **Test:** `HostListAdoptionTest`.
- **Cost:** None.
