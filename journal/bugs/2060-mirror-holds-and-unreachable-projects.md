# A mirror removed a held snapshot, and kept a removed file

An independent test of combined features found both on the unchanged programs, and an independent tester of backups found the first again.

**The hold.** `mirror run` and the operator shared one flag. The run released every earlier copy, and removed it once it left `--keep`, so `snapshot hold` on the last good copy did nothing. `mirror promote` released all holds too.
No mirror command sets or clears that flag any more. Releasing only the previous base would not do: an operator's hold on the newest copy would still be lost.
Our first fix gave the mirror a second flag. It was dropped, because a control leader of 0.4.0 would skip the new field of the request, and release the operator's hold
([the decision](../decisions/2140-mirror-state-in-existing-fields.md)).

**Cost.** The hold that 0.4.0 has put on its newest copy cannot be told from an operator's. That one snapshot stays in each pool until the operator releases it, and each run names it.

**The file.** A cut fixes its omitted projects before it waits for the hosts, for up to 5 s. A project that was created inside a scratch project meanwhile was in the snapshot, with no path to it.
The mirror imported its entries, but not its root. A later full comparison skipped entries without a directory, so it never removed them. Once the projects were no longer scratch, the mirror showed a removed file and a wrong link count.

- A cut is repeated if the set of scratch projects has changed.
- A full comparison also removes a mirror's entries that have no directory. That covers a project that an interrupted `project create` has left unnamed, for which there is no test.

**Tests.** The first two of `test_mirror_recovery.py`, and `test_mirror_upgrade.py`.
