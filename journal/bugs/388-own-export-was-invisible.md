# An evicted host did not see its own export

**Found by** an independent tester (a model). A program listed `/lost+found` during the salvage. Afterwards that host kept the partial
listing, and gave `ENOENT` for files that other hosts listed.

**Cause.** The export wrote under the id with which the mount was already reading. The hive sends a writer no invalidation for its own
changes, and the export bypasses the host's caches.

**Fix.** Every export has a temporary journal id, as that of refused records already had, so the mount is invalidated like any other
reader. Dropping the caches after the salvage would leave them wrong during it.

The same change closes a known gap. An export now ends by releasing its files and Prepares and by unregistering, also after an error.
Before, a failed export of refused records held its space until the next mount.

**Cost.** One more registration for each salvage. `host list` shows the temporary id as offline meanwhile.

**Test.** `ExportedNamesTest.AHostThatListsDuringItsSalvageSeesTheWholeExport` fails without the fix.
`ExportSessionTest` covers the release.
