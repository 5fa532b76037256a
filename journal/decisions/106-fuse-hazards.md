# Hazards of FUSE, and their tests

Before the design, we listed 15 groups of kernel behaviour that break filesystems with several hosts. This is each
one's answer. Tests are in `tests/system`, named by file and the start of the name. Checking the list found no test
for the rows of `fuse_protocol`; all of those passed on the existing code.

| | Hazard | Answer | Test |
|---|---|---|---|
| 1 | The writeback cache ignores remote sizes and times, and reads through write-only handles | It is off; the host batches writes | `consistency`: `new_open_sees_synced_data`, `each_change_replaces` |
| 2 | An open keeps the old size | The host sets it first (journal 100) | `consistency`: `concurrent_opens_see` |
| 2 | Automatic invalidation misses equal sizes and times | Off; `keep_cache` follows the content version | `consistency`: `each_change_replaces` |
| 2 | A short read, or a reply with a lower size, cuts the file | Holes are filled; owned state overrides the hive's; journal 104 | `consistency`: `size_never_falls`; `kernel_size`: `reads_during_truncations`; `posix`: `sparse_file` |
| 3 | Page invalidations wait for reads and writes | They run on threads that are added when others block | `blocked_invalidations`; `consistency`: `readers_and_mappers` |
| 3 | Entry invalidations wait for the directory, in a cycle across hosts | The host guards the directory instead (journal 120) | `shared_directory`; `delayed_callers` |
| 3 | Invalidating a dirty page sends a write | Writes are served during a recall | `fuse_protocol`: `dirty_mapped_page` |
| 3 | A page can survive an invalidation, if it is dirtied again | Its writeback acquires the ownership, or fails and drops it | `kernel_size`: `refused_writeback` |
| 3, 13 | An invalidation or a failed revalidation detaches mounts | Entries only expire; lookups wait and do not fail | `fuse_protocol`: `mount_below_a_directory` |
| 4 | `FLUSH` comes at each close | Each one syncs | `fuse_protocol`: `write_is_durable[duplicate]` |
| 4 | `RELEASE` comes late | Recalls and lock attempts wait briefly | `locks`: `lock_is_free_for_the_next_open`; `consistency`: `alternating_appends` |
| 4 | A mapping outlives its descriptor | The ownership lasts until `RELEASE` | `posix`: `shared_mapping_outlives` |
| 4 | `ENOSYS` makes syncs succeed silently; `fsync` must cover names | Namespace changes are durable when they return | `write_back`: `fsynced_files_of_a_partitioned_host`; the power cuts of `history` |
| 4 | `fsync` holds the inode lock | It waits only for the local journal | `silent_owner`: `owner_keeps_its_file_while` |
| 5 | `syncfs` never arrives; `O_SYNC` sends no `FSYNC` on a direct handle | `close` is durable; each write's flags count | `fuse_protocol`: `write_is_durable` |
| 6 | An append has an old offset, and may be divided | It is moved, in order, and its pages are dropped; journal 105 | `kernel_size`; `write_back`: `throttling_keeps_the_parts` |
| 6 | `O_TRUNC` is only a flag of the open | It needs the ownership and is journaled | `differential`; `kernel_size`: `reads_during_truncations` |
| 7 | Each handled signal interrupts | Only long waits that changed nothing end | `posix`: `handled_signals`; `locks`: `signal_ends_a_lock_wait` |
| 7 | `SIGKILL` waits for the reply | The host answers killed callers (journal 074) | `mount_lifecycle`: `blocked_callers_can_be_killed` |
| 7 | A waiting write locks a page | A handle without the ownership is direct. One that has yielded can still block readers, for up to `--write-wait`. | `fuse_protocol`: `descriptor_without_the_ownership` |
| 7 | Few threads and background slots; timeouts abort the mount | Requests are coroutines; 64 slots; no timeout is requested | `blocked_invalidations`; `write_back`: `a_log_continues` |
| 8 | Lookup counts; reused ids | Ids are never reused, and any inode can be fetched again, so nothing is counted | `consistency`: `handle_of_a_removed_directory`; `host_memory` |
| 8 | Unlinked inodes get requests | The hive asks the hosts before it reaps | `consistency`: `open_and_running_files_survive` |
| 9 | Offsets are cookies; a reply may be partly used; cached listings go stale | Cookies are name hashes; the kernel caches no listing | `fuse_protocol`: `listing_resumes`; `consistency`: `listing_has_each_stable_entry` |
| 10 | A granted access is not checked again | A change first revokes cached attributes | `posix`: `remote_chmod`; `permission_checks` |
| 10 | ACLs, the mode and the umask are the filesystem's job | `posix_acl.cc` | `posix`: `acls_match_a_local_directory` |
| 10 | Writes have no valid caller | Access is checked at the open only | `fuse_protocol`: `permissions_are_not_checked` |
| 11 | Privileges must be cleared | `KILLPRIV_V2` is added to libfuse's reply | `posix`: `unprivileged_change_clears`; `fuse_protocol`: `write_removes_file_capabilities` |
| 12 | A store cannot be refused; a direct handle cannot be mapped shared | A read-write open takes the ownership, or is direct | `fuse_protocol`: `descriptor_without_the_ownership`; `kernel_size`: `append_descriptor_can_be_mapped` |
| 13 | `CREATE` meets an existing file; `ESTALE` is retried once | Journal 101 | `stale_retries`; `consistency`: `create_succeeds_while`, `file_published_by_rename` |
| 13 | The kernel's checks cover one host | The hive decides | `consistency`: `exclusive_create`, `concurrent_directory_moves`; `differential` |
| 14 | A dead mount gives `ENOTCONN` | Descriptors do not survive; the next mount detaches it and replays | `fuse_protocol`: `write_is_durable` |
| 14 | `umount` does not wait; a kill keeps unsynced pages | The process drains afterwards; tests discard unsynced sectors | `write_back`: `stopping_a_mount_delivers`; `mount_lifecycle`: `daemon_can_be_mounted_again` |
| 15 | Locks bind one host and refresh nothing | They are in the hive, and update the file | `locks` |
| 15 | No `FICLONE` or `O_TMPFILE`; copies are under 4 GiB | `EOPNOTSUPP`; `copy_file_range` clones 2 GiB a call | `fuse_protocol`: `unsupported_calls`; `posix`: `copy_of_an_image` |
| 15 | Holes need `LSEEK` | It includes uncommitted writes | `seek`; `posix`: `sparse_file` |
| 15 | Readahead is 128 KiB | The mount raises it | Speed only: the read rows of `bench/main_job.py` |

## Scenarios at full size

`pytest --full-size --timeout 1400` restores the sizes that CI scales down. All passed in one run, on tmpfs, on a
shared 32-core machine at a load of 60 to 80.

| | Test | Full size |
|---|---|---|
| C15 | `consistency`: `new_open_sees_synced_data` | As in CI |
| C16 | `consistency`: `size_never_falls[delayed]` | As in CI |
| C17 | `consistency`: `absent_names_do_not_hide` | As in CI |
| C18 | `consistency` and `kernel_size`: `alternating_appends` | 1,000 lines reopened, 9 s; with held descriptors, 8 s. The latter had only three lines before. |
| C19 | `consistency`: `concurrent_directory_moves` | 1,000 races, 13 s |
| C20 | `consistency`: `open_and_running_files_survive`, `unlinked_file_stays_writable` | As in CI. Another host's removal of a file that is open for writing gets `EBUSY`, so the owner removes it. |
| C21 | `consistency`: `handle_of_a_removed_directory` | 100,000 directories, 363 s |
| C22 | `posix`: `sparse_file_of_16_tib` | As in CI |
| C23 | `applications`: `qemu_image` | As in CI |
| C24 | `applications`: `git_clone_and_fsck` | A pack of 520 MiB, 131 s |
| C25 | `applications`: `linker_pattern` | 100,000 pairs in 256 MiB, 22 s; 269.4 MB uploaded when the other host had read it |
| C26 | `consistency`: `readers_and_mappers[delayed]` | As in CI |
| C27 | `silent_owner` | As in CI |
| C28 | `load_scenarios`: `a_replay_storm` | Not part of this run: `bench/replay_storm.py`, in `docs/reference/scale.md` |
| C29 | `locks`: `restart_frees_locks` | As in CI |
| C30 | `host_memory` | 2 million files; 26.0, 27.0, 27.4 and 26.5 MiB after each walk, with `memory = "16MiB"`; 645 s |
| C31 | `consistency`: `parallel_files_keep_their_bytes` | As in CI |

Separately, one host created a directory of a million entries (534 s at a load above 100), and another listed
it completely in 16 s. Their peak memory was 190 and 105 MiB.

## A hash that differed after fsstress

After 150,000 operations, a hash of all data ranges and their offsets differed between two hosts, and that cluster was
already deleted. Three more runs compared each file: of 9,023, none differed in content, and 20 in the ranges of
`SEEK_DATA`. The hosts were read one after the other, so re-chunking had probably turned zeros into holes meanwhile.
