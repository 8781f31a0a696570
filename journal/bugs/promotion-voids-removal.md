# A role change voided the member's concurrent records

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A promotion undid the member's concurrent removal of her phone, her links, her admissions and her
  departure. A junior admin's promotion beat the founder's concurrent demotion, and a device that was admitted twice
  kept its second role.
- **Cause:** A role change excluded every unseen record under the old role, and ended only the grants that it named.
- **Fix:** It keeps the records that the new role may write, and also ends earlier roles and junior admins' concurrent
  higher ones. The removal of one's own device needs no role. A demotion ends the duplicate grants of the member's
  devices.
- **Test:** `RemovalAndRoleChangeTest`
- **Cost:** None beyond the [new control actions](promotion-restores-removed-device.md).
