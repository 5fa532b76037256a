# The first copy counts only irregular links in memory

A mirror's inode exists exactly if entries lead to it. So the first copy counted all entries before it imported any inode, with about 70 bytes for each file: 140 GB for two billion files.

| Option | Outcome |
|---|---|
| One pass over all entries for each range of inode numbers | Not built. The time grows with the square of the files. |
| Sort the entries in a temporary file | Not built. The command would need a disk of that size. |
| **Import an inode along with its entry, if it has one link and names that entry** | Groups of 32,768 inodes. Only the other inodes are counted in memory. |

A pool that consists of hard links, or of files whose newest link was removed, still needs memory for each of them.

These are single runs of the first copy of empty files, 1,000 in a directory. Both pools had one node of 0.4.0 on tmpfs, and shared three cores with the command and with other load, so the times show only that the new way is no slower.

| Files | Peak memory, 0.4.0 | Peak memory, now | Time, 0.4.0 | Time, now |
|---|---|---|---|---|
| 250,000 | 48 MiB | 53 MiB | 8.0 s | 6.6 s |
| 1,000,000 | 85 MiB | 56 MiB | 34.8 s | 24.2 s |
