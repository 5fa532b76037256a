# Reports named a file by a removed link

**Found by** the author of [562](562-fsck-named-a-removed-link.md) (a model). After `ln a latest; rm latest`, `host list`, `/lost+found` and parts of `fsck` named `a` as `/latest`,
which another file could have.

**Cause.** An inode records its newest name, also after that link or all links are gone, and the reports trusted it.

**Fix.** Each recorded name of a file is checked against its directory. If it leads elsewhere, the new request `FindNames` searches that directory and the one in which the file
was created, up to 16,384 entries each. A file that is not found there, or has no name, is reported as `<inode N, last named /latest>`. One that is not found is exported as `latest.inode-N`.

An index from inodes to entries would always find the name, but costs a row for each link, and existing pools lack it.

**Cost.** One more request to each shard concerned, and the search.

**What remains.** If such a file is deleted between an eviction and the export, nothing tells that its recorded name was a removed link, and the export has that name.

**Tests.** `test_reported_paths.py`.
