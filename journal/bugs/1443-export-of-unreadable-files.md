# 1443: A running mount exports a file whose journal block is lost

A read error of the journal's disk can be transient, so a mount retries it forever, and other hosts wait for that file. The only way out was to stop the mount,
learn the block's number from the next start, and overwrite it with `dd`.

`hivefs drain --export-unreadable` now tells the journal to report the third consecutive read error of a chunk as damage. The existing path for a damaged chunk then asks the
hive for another copy, and otherwise exports the file as `.incomplete` and releases it. The request covers only the chunks that the journal holds at that time.

The first version gave up just the chunks whose last read had failed. With a disk that failed all reads, the drain timed out with 15 of 16 records left: the
mount had not tried the later chunks yet. The rule is in the journal, not in the pusher, because an export and a salvage have pushers of their own.

The test is `test_a_running_mount_exports_an_unreadable_file_on_request`. Release 0.3.0 has no such command.
