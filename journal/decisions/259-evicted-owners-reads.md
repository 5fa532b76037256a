# An evicted owner read the next owner's version

Of seeds 800,001 to 900,000, one failed: in 824523 an export without a mark was a version that no host had. A paused host was
evicted, and another changed its file. The first resumed, still took itself for the owner, fetched the file map and so read the other
host's version. It journaled a write 12 ms before it learned of the eviction. The export applied that write to the retained version.

An owner tracks no content version, because only its own commits can change the file. An eviction breaks that premise.

| Option | Outcome |
|---|---|
| Mark the export of every file that was acquired again | Rejected: retained versions exist to make those exports whole. |
| Serve the retained version | Rejected: it may be dropped, or not yet copied. |
| A page carries the ownership's generation, and an owner that gets a later one fails the read with `EIO` | Chosen. A host ends an ownership locally before it releases it, so this never happens otherwise. |
