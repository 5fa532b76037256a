# An eviction freed small files only after a large one

An independent tester (a model) evicted a host that had an image of 1 TiB open. Its other files were freed after 16 to 20 s.

An eviction copies each owned file's map, and did so in the order of inode numbers. Under rule version 3 it copies the smallest first.
The image itself still takes that long, and the command can time out meanwhile. Each copied extent is a counted reference, so
avoiding the copy needs maps that share pages, which is a new format.

Test: `EvictionReleasesSmallFilesFirst`.
