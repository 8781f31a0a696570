# Without hosts, a second device of the most senior admin could never get an erased commit

- **Found by:** reading; a directed test then reproduced it.
- **Symptom:** The admin's laptop removed the admin's phone and demoted the other holder. Both erased a `replicated` commit without knowing that, and its author was lost. The laptop refused their checkpoint.
- **Cause:** The certificate of any one device of that admin permitted the erasure, but each of them can remove the others.
- **Fix:** A proposal awaits every device that this admin has at that time. A restored device stands for its original, or each new phone would stop the compaction.
- **Rejected:** Awaiting later devices too: one that joins from a snapshot never sees the proposal, so a purge would not end. Such a device gets the commit when it promotes a holder.
- **Test:** `HostlessCompactionTest`.
- **Cost:** An unused device of that admin stops compaction and purges in a group without hosts, until it syncs or is removed.
