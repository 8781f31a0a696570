# Packet reordering collapsed the UDP rate

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** With 50-150 ms of delay per packet, a backlog of 1 MB took 15-33 s on 20 Mbit/s.
- **Cause:** A packet that another had overtaken by 25 ms counted as lost, and its later acknowledgement was ignored.
- **Fix:** Such an acknowledgement widens the tolerance, up to one round trip, until the path is measured again.
- **Test:** `DegradedPathTest.reorderingDoesNotCollapseTheRate`.
- **Cost:** On a path that has reordered, a real loss is detected up to one round trip later. A session remembers up to 1,024 lost packets.
