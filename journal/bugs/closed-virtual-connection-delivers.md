# A closed virtual connection hid the end of its session

- **Found by:** a simulator seed, in which a stream stayed silent for 17 s without a suspicion.
- **Cause:** The responder had ended its session with 60 KB in the connection's buffer, and its reset waited behind them on a slow link. Each packet
  of that backlog counted as a sign of life. A kernel would have answered the initiator's pings with a TCP reset; `VirtualConnection` dropped them.
- **Open.** Commit 600cee23 fixes it, and was taken back: it changes the course of
  `SlowMemberTest.slowDownlinkReceivesABacklogThatManyPeersHold`, whose seed 3 then misses its limit. Seed 11 misses it with and without the fix, so that test's
  subject needs work first.
  Of 20 seeds of that scenario, one takes over 47.5 s without the fix, and two with it. The 8 KB/s link is sent 2 to 12 times its backlog; I did not find out by whom or why.
- **Test:** `SessionLifecycleTest.backlogOfAnEndedSessionDoesNotKeepItsPeerAlive`.
- **Also:** Through a real relay, the two legs are separate connections, so a backlog at the relay can still delay a reset.
