# Heals of forty devices sent mostly duplicates

- **Found by:** the fault test with 40 devices on packet-level links.
- **Symptom:** Groups without hosts healed in up to 28.5 s, while the emulator was saturated.
- **Cause:** In a model of that test in virtual time, members received about seven duplicate bytes for each new one. A
  passive source went on to forward 64 KiB, every passive session had a share of 512 KiB, and each device that had been a
  root for a moment connected to all members.
- **Fix:** A source's margin is at most its backlog, the share is one of 64 KiB, and the number of lingering dials follows the
  log's growth. Because the duplicates had hidden the root's full uplink, a member now prefers another source to a root, and may
  add one to it.
- **Test:** None in CI; `LargeGroupTest` guards large merges. In three heals of the model, packets fell by about a third. The fault test's
  slowest heal took 16.8 s, in one run on commit 52d01348, **so the bug is still open**.
- **Cost:** In a group of 10 or more, a returning member can receive a backlog of under 256 KiB twice.
- **Failed attempts:** Allowing passive sources almost no duplicates, exchanging no tips after a change of route, and pacing
  the root's copies each saved packets, but left the root to serve most members. The model's slowest heals then took 10.6-14.7 s
  instead of 8.2 s.
