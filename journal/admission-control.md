# Admission control

**Problem.** An 8-core host served 1,000 joins a second, and at 1,500 it collapsed and did not recover. Its three defences each missed most of
the load: the accept throttle saw only TCP, the handshake queue only the key agreement, and the limit of 1,024 requests acted after that agreement and
counted no commit. Once its queues exceeded 2 s, appends to other owners timed out and fell back to sessions, which cost several times more.

**Decision.** Work waits in front of the threads, not inside their queues. `AdmissionController` holds handshakes, new streams and the messages of
devices, and releases them at a rate that keeps the queue delay at 20 ms. Replication never waits there, so it never times out because of devices.
