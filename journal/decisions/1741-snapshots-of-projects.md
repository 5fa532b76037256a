# A snapshot of the pool covers projects, and is not one snapshot for each

The first design gave each project its own snapshots, and made `snapshot create` take one for every project. Each shard keeps a row in memory for each snapshot, so
10,000 projects with the usual 46 scheduled snapshots would have had 460,000 rows on each replica, and each cut would have written 10,000.

So a snapshot either covers one project, or covers all except a list of scratch projects. For one row, the snapshots that cover its project form a single sequence, to which the
rules of `snapshot_rows.pml` apply unchanged. Finding B searches two ranges of one map. Snapshots of single projects are limited to 8,192 in all, and those that are due together share a cut.

| Problem | Solution | Rejected |
|---|---|---|
| The deletion of a snapshot of the pool needs each version's project | It is the value of the version's index row | The row's inode may be gone. |
| Detached pages outlast their inode | One `r` row for the inode, until its last page is removed | A new tag for `G` rows, which every function of the file map would have had to pass on. |
| The reaper deleted an inode before its pages, and an eviction wrote a copy's pages before its inode | Both orders are reversed | Passing the project at each call site, which an operation can forget. |
| A snapshot has the entry of a nested project, whose root can be removed later | The `r` row of a root stays, so the root still reads as an empty directory | A flag in the entry, which renames would have had to carry. |
| One directory is both `/.snapshots/N/show` and `/show/.snapshots/N` | Each path has its own kernel node | One node: the kernel moves a directory's dentry to the path of the last lookup. |
| A file is in a snapshot of the pool and in one of its project | The two kinds have separate ranges of indexes, with 10 bits of `st_ino` instead of 9 | Equal numbers, for which `diff` and `cp` take two versions for one file. |
| A project inside a scratch project was retained but had no path in a snapshot of the pool, so a mirror silently lacked it | The control group records each project's parent, and refuses that nesting when it applies a command | Showing the directories above it, which belong to the scratch project and have no versions. |
| `snapshot diff` scans the indexes of all snapshots between two numbers | It skips the rows of projects that the two do not cover, and refuses a pair between which a project's `--scratch` has changed | Without the filter, it would compare versions of a project's own snapshots, or live rows. |
