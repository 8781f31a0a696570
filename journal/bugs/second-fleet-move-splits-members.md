# A second fleet move left members on different fleets

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** A group moved from fleet A to B, and to C while B was down. With the author offline, members on B and on C
  never saw each other's rows, and both reported `caught_up`.
- **Cause:** A device other than the author stopped the handover once a host of any earlier fleet had confirmed it. A host
  informs only its own fleet.
- **Fix:** `FleetHandover` needs one confirmation from each replaced fleet.
- **Test:** `HostingTest.memberInformsEachReplacedFleetWhileTheAuthorIsOffline`.
- **Cost:** After a second move, devices dial the hosts of the first fleet at low priority until one answers, as they do
  after a single move. That traffic was not measured.
