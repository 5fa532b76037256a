# Journal

Each entry records the problem, the options, the numbers and what failed. [docs/](../docs/) describes the product as it is.

| Directory | Content |
|---|---|
| [`decisions/`](#decisions) | Design decisions, reviews and measurements, listed by subject |
| [`bugs/`](#bugs) | One bug or failed test for each entry, listed by the release that had it |

An entry describes the code of its time, and its number is unique across both directories. The index marks an entry as **superseded** if a later one replaces its
conclusion. **Open** gives a bug's state when the entry was written; [known issues](../docs/reference/known-issues.md) lists those that are open now.

## Decisions

### Runtime, network and formats

- [001](decisions/001-concurrency-model.md) Concurrency model: coroutines on single-threaded loops
- [020](decisions/020-event-loop-and-disk.md) The event loop and disk access on Linux
- [021](decisions/021-tls-record-layer.md) TLS: OpenSSL's handshake, our record layer
- [022](decisions/022-failure-detection.md) Telling a dead peer from a slow one
- [024](decisions/024-page-faults-and-wakeups.md) Page faults and wakeups
- [025](decisions/025-message-encoding.md) A codec of our own instead of Protocol Buffers
- [113](decisions/113-relays.md) Bypassing a cut link
- [130](decisions/130-io-and-rpc-review.md) Review of `src/io` and `src/rpc`
- [132](decisions/132-thread-sharing.md) Thread sharing between loops
- [134](decisions/134-loop-scheduler.md) A scheduler for a node's loops
- [221](decisions/221-checks-that-peers-reach.md) Checks that a peer or a log entry can reach
- [225](decisions/225-format-evolution.md) Golden schemas and mixed versions
- [264](decisions/264-revocation-limit.md) Revocations are bounded, not deleted
- [1080](decisions/1080-feature-levels.md) Feature levels
- [1300](decisions/1300-request-groups.md) Request groups
- [1323](decisions/1323-cipher-calls.md) Cipher calls for each TLS record
- [1680](decisions/1680-vaes-cipher.md) AES-GCM with 256-bit VAES

### Consensus

- [030](decisions/030-consensus.md) Consensus: one small multi-Raft implementation
- [031](decisions/031-restart-rule.md) The restart rule, without disk identities
- [032](decisions/032-shared-raft-log.md) One Raft log per node, with checkpoints in the key-value store
- [033](decisions/033-raft-cost.md) What replication costs, and how it was reduced
- [160](decisions/160-elections-under-load.md) Elections under saturating reads
- [215](decisions/215-comparing-replicas.md) Comparing replicas, and snapshots that finish
- [260](decisions/260-enlarged-quorum.md) Restarting without one node
- [261](decisions/261-extra-voters.md) Five voters with three holders
- [262](decisions/262-stopped-replicas.md) Replicas that stop at an undecodable entry
- [1320](decisions/1320-deferred-messages.md) Deferring the Raft messages that no commit needs
- [1321](decisions/1321-sparse-heartbeats.md) Heartbeats in a large pool
- [1325](decisions/1325-replication-cost.md) What the changes to replication gained, and what remains (its guess about three nodes is refuted by 1681)
- [1600](decisions/1600-splits-clone-replicas.md) A node splits a chunk shard by cloning its replica

### Placement and slow nodes

- [050](decisions/050-placement.md) Shard counts and placement (partly superseded by 1401)
- [051](decisions/051-replica-moves.md) Moving replicas and distributing the map
- [166](decisions/166-lagging-replicas.md) A third replica that is alive but slow
- [220](decisions/220-slow-nodes.md) One slow node
- [1401](decisions/1401-weighted-placement.md) Chunk shards are placed by capacity
- [1403](decisions/1403-metadata-shards-for-tenfold-growth.md) Ten metadata shards for each node
- [1502](decisions/1502-slowest-requests.md) The slowest requests under five faults, and a mark for a lasting delay
- [1620](decisions/1620-when-shards-split.md) When chunk shards split
- [1660](decisions/1660-one-leader-sets-the-pace.md) One leader sets the pace
- [1661](decisions/1661-late-followers.md) Late followers
- [1920](decisions/1920-two-slow-links.md) Two slow links, and an early mark

### Chunks and their storage

- [040](decisions/040-containers.md) Containers and their recovery
- [041](decisions/041-chunk-index.md) The chunk index
- [042](decisions/042-repair-and-surplus-copies.md) Repair, damage and surplus copies
- [043](decisions/043-upload-flow-control.md) Upload flow control and the full pool
- [070](decisions/070-chunking.md) Chunking
- [271](decisions/271-stored-bytes.md) Stored bytes of images and toolchains
- [071](decisions/071-hashing.md) BLAKE3 at odd lengths, and compression
- [133](decisions/133-offers-without-a-barrier.md) Offers without a read barrier
- [135](decisions/135-disk-queue-depth.md) The depth of the disk's queue
- [150](decisions/150-chunk-table.md) The chunk index as sorted runs
- [153](decisions/153-index-backpressure.md) Bounding the index's memtable, and the stalls of fsck
- [162](decisions/162-hot-chunks.md) Hot chunks
- [219](decisions/219-lost-chunks.md) Lost chunks and replica moves (superseded by 1200)
- [1301](decisions/1301-zstd-on-hosts.md) zstd on the hosts
- [1302](decisions/1302-merging-uploads.md) Merging uploads into fewer entries
- [1303](decisions/1303-upload-window.md) The target latency of the upload window (its use of the wall clock is superseded by 1660)
- [1322](decisions/1322-append-pacing.md) The cost of a container write with many shards
- [1622](decisions/1622-repair-order.md) A node repairs the shards with the fewest copies first

### Garbage collection and fsck

- [002](decisions/002-references-and-gc.md) References and garbage collection
- [005](decisions/005-audit-and-rechunking.md) Online fsck and re-chunking
- [270](decisions/270-rechunking-shared-files.md) Re-chunking files that share chunks
- [154](decisions/154-counting-and-fsck-at-scale.md) Reference counting, restart and fsck at 2 billion chunks
- [216](decisions/216-gc-after-data-loss.md) GC after an accepted data loss
- [1120](decisions/1120-gc-pause-under-space-pressure.md) GC pauses for 1 s while a node is nearly full (continued in 1621)
- [1621](decisions/1621-faster-reclamation.md) A nearly full pool reclaims space sooner

### Erasure coding

- [1340](decisions/1340-erasure-coding.md) Erasure coding: fragments of each chunk within its shard
- [1341](decisions/1341-cost-of-erasure-coding.md) What 4+2 costs against three replicas
- [1640](decisions/1640-converting-a-replicated-pool.md) Converting a replicated pool to an erasure code
- [1641](decisions/1641-review-of-erasure-coding.md) A second reading of erasure coding
- [1642](decisions/1642-saturated-and-slow-members.md) Saturated and slow members of coded shards

### Disks and space

- [111](decisions/111-full-pools-and-operator-gaps.md) Full pools, lost sole replicas and revocation
- [114](decisions/114-waiting-for-space.md) Full disks and exhausted pools
- [152](decisions/152-rocksdb-review.md) What the code assumes about RocksDB
- [213](decisions/213-missing-disks.md) Missing disks, and evidence for deletion
- [214](decisions/214-damaged-stores.md) Short scans, and rebuilding a damaged store
- [217](decisions/217-review-of-rebuilds.md) Review of rebuilds, quarantines and accepted losses
- [1121](decisions/1121-count-of-missing-copies.md) Status counts the chunks that lack a copy
- [1123](decisions/1123-higher-compaction-limit-in-a-full-pool.md) A higher compaction limit alone does not let a full pool use an added node (continued in 1401)
- [1400](decisions/1400-one-status-for-each-node.md) One status for each node, and no timeout for a space report
- [1402](decisions/1402-writers-wait-for-reclaimed-space.md) Writers do not wait while a full pool frees space (tried and removed)
- [1404](decisions/1404-a-drain-is-a-compaction.md) A disk is drained by compaction

### Metadata, ownership and locks

- [003](decisions/003-metadata-operations.md) Metadata operations: one set of steps for three paths
- [007](decisions/007-reads-behind-a-blocked-owner.md) Reads behind an owner that answers but cannot commit
- [091](decisions/091-locks-and-ownership.md) File locks with one writer at a time
- [092](decisions/092-metadata-speed.md) Speed of small files and metadata
- [103](decisions/103-locks-across-a-restart.md) Locks across a restart
- [121](decisions/121-hot-directory.md) Many hosts publishing into one directory
- [122](decisions/122-metadata-rows.md) `rm -rf` and `ls -l`
- [123](decisions/123-publishing-without-a-prepare.md) The hot directory, second round
- [143](decisions/143-frames.md) Renaming a frame before its upload
- [146](decisions/146-tree-walks.md) Walking and removing a tree
- [168](decisions/168-repeated-listings.md) 1,000 hosts start one toolchain
- [181](decisions/181-appenders-take-turns.md) Appending hosts take turns
- [200](decisions/200-records-and-requests.md) Records beside unanswered requests
- [201](decisions/201-fewer-namespace-paths.md) Fewer paths for rename and unlink
- [202](decisions/202-departed-journals.md) Departed journals
- [258](decisions/258-congested-leader-and-live-owner.md) A congested leader took a live owner for silent
- [1203](decisions/1203-a-file-per-metadata-operation.md) A file for each metadata operation
- [1324](decisions/1324-overwrite-cost.md) The nodes' cost of a random 4 KiB overwrite (continued in 1682)
- [1380](decisions/1380-permission-checks-from-the-lease.md) Permission checks of a contended directory
- [1381](decisions/1381-early-rename-of-small-files.md) Early rename of small files, and the order of a host's names
- [1382](decisions/1382-acquiring-ahead.md) Acquiring private inodes ahead of a run of changes
- [1383](decisions/1383-costs-that-grow-with-a-count.md) Lock waiters, and a listing of growing files
- [1682](decisions/1682-overwrite-pages.md) Overwrites without delta rows
- [1921](decisions/1921-lease-handover.md) A leadership transfer hands over its leases

### Snapshots, mirrors and projects

- [1420](decisions/1420-snapshots.md) Snapshots: row versions and a cut with hosts
- [1421](decisions/1421-inode-versions.md) A new inode needs no version
- [1720](decisions/1720-snapshot-mounts.md) Mounting one snapshot
- [1722](decisions/1722-snapshot-differences.md) Differences between snapshots
- [1723](decisions/1723-mirror.md) A mirror that compares with its own live tree
- [1740](decisions/1740-projects-and-quotas.md) Projects and quotas
- [1741](decisions/1741-snapshots-of-projects.md) A snapshot of the pool covers projects, and is not one snapshot for each

### The host's journal and recovery

- [072](decisions/072-journal-format.md) The journal's format
- [080](decisions/080-omitting-confirmed-chunks.md) Omitting confirmed chunks from the journal
- [081](decisions/081-records-of-whole-writes.md) Records that hold whole writes
- [084](decisions/084-journal-salvage.md) Evicted, outdated and damaged journals
- [110](decisions/110-silent-peers-and-outdated-journals.md) Four faults that had been accepted
- [167](decisions/167-replay-spreading.md) Spreading the replays of a storm
- [207](decisions/207-refused-records.md) A refused record costs its file
- [208](decisions/208-salvage-in-a-running-mount.md) Salvage in a running mount, and exports that are right or marked
- [252](decisions/252-calls-by-path-after-an-eviction.md) Calls by path after an eviction
- [257](decisions/257-interrupted-exports.md) Interrupted exports
- [259](decisions/259-evicted-owners-reads.md) An evicted owner read the next owner's version
- [276](decisions/276-readers-of-a-discarded-version.md) Readers of a discarded version
- [1441](decisions/1441-one-journal-sync.md) One journal sync, as one job
- [1962](decisions/1962-fsync-on-busy-cores.md) A timer wakes the loop after a sync on busy cores

### The host's write and read paths

- [082](decisions/082-write-flow-control.md) Write flow control
- [083](decisions/083-push-batching.md) Push batching
- [085](decisions/085-read-path.md) The read path
- [102](decisions/102-read-speed.md) Read speed
- [107](decisions/107-mapped-writes-and-random-reads.md) Mapped writes, and random reads of large files
- [140](decisions/140-write-path-review.md) Review of the host's write path
- [142](decisions/142-request-latency.md) The latency of one writer
- [165](decisions/165-lag-control.md) Holding the lag under overload (continued in 1662)
- [209](decisions/209-partial-outages.md) Writers during a partial outage
- [210](decisions/210-fewer-write-heuristics.md) Two heuristics of fsync are removed, and three aborts
- [211](decisions/211-end-of-a-salvage.md) The end of a salvage, and names that an eviction discards
- [1361](decisions/1361-reading-writes-on-threads.md) Reading large writes on several threads
- [1362](decisions/1362-cached-writers.md) The main job where the sole writer stays cached (its polling is superseded by 1702)
- [1364](decisions/1364-costs-that-grow-with-a-count.md) Costs of open files that grew with a count
- [1662](decisions/1662-backlog-of-duplicates.md) The backlog of duplicates in a saturated pool
- [1700](decisions/1700-limit-of-cached-writers.md) The limit of cached writers, and the ways past it that failed
- [1702](decisions/1702-polling-for-cached-writers.md) Polling only shortly before the next cached write
- [1721](decisions/1721-disk-cache.md) A chunk cache with no state to recover
- [1940](decisions/1940-reads-off-the-main-loop.md) Reads that do not saturate the mount's main loop
- [1960](decisions/1960-where-a-cached-write-waits.md) Where the main job loses against the null server

### FUSE and the kernel's caches

- [073](decisions/073-fuse-adapter.md) The FUSE adapter
- [074](decisions/074-killed-processes.md) Killed callers and killed mounts
- [075](decisions/075-fuse-polling.md) Polling, and the speed of one writer
- [090](decisions/090-host-caches.md) Close-to-open consistency with the kernel's caches on
- [093](decisions/093-host-review.md) Faults found by reading the host against the kernel
- [094](decisions/094-kernel-races.md) Races between two hosts and the kernel
- [100](decisions/100-kernel-file-size.md) Setting the kernel's file size
- [101](decisions/101-estale-retries.md) Making the kernel's one retry succeed
- [104](decisions/104-reads-during-truncation.md) Zeros that nobody wrote
- [105](decisions/105-appends-and-refused-writes.md) `RWF_APPEND`, and writes that are refused
- [106](decisions/106-fuse-hazards.md) Hazards of FUSE, and their tests
- [120](decisions/120-late-replies.md) Replies that the kernel applies late
- [144](decisions/144-discarded-permissions.md) Permission checks on discarded replies, and three smaller cache faults
- [145](decisions/145-reply-relay.md) Replying from the caller's processor
- [180](decisions/180-pages-and-sizes.md) One state machine for the kernel's pages and sizes
- [182](decisions/182-readers-of-a-padded-page.md) Waiting for the readers of a padded page
- [183](decisions/183-confirming-replies-under-a-held-lock.md) Confirming replies while an application holds the inode lock
- [184](decisions/184-killed-writes-without-a-request.md) Killed writes that send no request
- [240](decisions/240-filling-the-last-page.md) Filling the last page in place
- [241](decisions/241-bytes-of-failed-writes.md) The bytes of failed cached writes
- [242](decisions/242-blocking-growth.md) Blocking growth instead of waiting for threads (reverted)
- [243](decisions/243-fixes-kept-from-blocking-growth.md) The fixes that we kept from the blocking of growth
- [295](decisions/295-two-live-nodes.md) Two live nodes for one inode (not merged)
- [296](decisions/296-holes-in-the-wait-for-readers.md) Two holes in the wait for readers
- [245](decisions/245-writeback-errors.md) Reporting failed writebacks from the mount
- [246](decisions/246-truncating-opens.md) Truncating an open file only under the inode lock
- [247](decisions/247-deadlocks-of-own-calls.md) Two deadlocks of the mount's calls on its own nodes
- [185](decisions/185-names-without-proc.md) The kernel's names and attributes, without /proc
- [186](decisions/186-nodes-of-moved-directories.md) A second node for a moved directory
- [193](decisions/193-commit-points.md) A killed caller's request: cancelled or completed, never abandoned
- [253](decisions/253-exit-of-a-killed-mount.md) The exit of a killed mount
- [248](decisions/248-installing-permissions.md) Installing permissions, and replies without a deadline
- [249](decisions/249-lock-holders-and-outdated-names.md) Lock holders and outdated names
- [280](decisions/280-rollback-of-a-direct-write.md) The kernel's rollback of a failed direct write
- [285](decisions/285-kernel-link-counts.md) The kernel's link counts
- [286](decisions/286-marked-replies.md) Confirming a change without its lock, and following a new owner
- [289](decisions/289-exact-removals-and-links.md) Three wrong answers on names
- [290](decisions/290-overwritten-name-timeouts.md) A caller that keeps its own names uncached
- [1023](decisions/1023-mount-and-lock-plumbing.md) One way to mount, one reader of mount tables, and checked mutexes
- [1044](decisions/1044-classes-of-file-coherence.md) `FileCoherence` becomes a class for each concern
- [1062](decisions/1062-classes-of-name-coherence.md) Name coherence as classes that own their state
- [1360](decisions/1360-untracked-readers.md) Untracked readers, and the direct sole writer
- [1703](decisions/1703-size-of-the-kernel-boundary.md) No mechanism of the kernel boundary could be deleted
- [1963](decisions/1963-flush-replies.md) A spinning thread for the replies to `FLUSH`

### Performance

- [004](decisions/004-baseline.md) The baseline
- [026](decisions/026-peer-comparison.md) Comparing with the peers
- [027](decisions/027-full-size-comparison.md) The comparison at five journal sizes
- [131](decisions/131-cost-per-byte.md) The hive's cost per byte
- [136](decisions/136-bulk-write-limits.md) What limits bulk writes
- [141](decisions/141-write-rooflines.md) Rooflines of the write rows
- [237](decisions/237-measurements-of-0.1.0.md) The measurements of 0.1.0, with their history
- [1208](decisions/1208-cost-of-the-first-fixes.md) The fixes after 0.3.0 have no measurable cost
- [1500](decisions/1500-where-the-time-goes.md) Where the main job's time goes at full size
- [1510](decisions/1510-idle-machine-figures.md) Figures against 0.3.0 on an idle machine
- [1681](decisions/1681-three-node-cost.md) Why three nodes cost more on 32 idle cores
- [1683](decisions/1683-inline-tmpfs-io.md) Small tmpfs transfers on the loop, and what remains of the nodes' cost
- [1941](decisions/1941-cost-of-mixed-data.md) The nodes' cost with duplicates, and what did not lower it
- [1961](decisions/1961-saturated-loops.md) A saturated loop keeps its thread
- [2061](decisions/2061-comparison-with-peers.md) The comparison with other filesystems
- [2070](decisions/2070-final-figures-of-0.4.0.md) The final figures of 0.4.0, against 0.3.0 and the baseline

### Scale

- [006](decisions/006-scale-runs.md) What the scale runs showed
- [151](decisions/151-billions-of-chunks.md) Two billion chunks and 100 million files
- [161](decisions/161-host-density.md) A host in 48 MiB
- [163](decisions/163-storm-bystanders.md) Bystanders in a replay storm
- [164](decisions/164-large-pool-batches.md) Duplicates on 24 nodes
- [1800](decisions/1800-scale-on-one-machine.md) Scale on one machine
- [1810](decisions/1810-figures-of-0.4.0.md) Figures against 0.3.0 and at scale on an idle machine
- [2040](decisions/2040-scale-on-separate-machines.md) Scale on separate machines
- [2041](decisions/2041-unbounded-repair-queues.md) Unbounded repair queues stop a saturated pool (open)

### Testing

- [023](decisions/023-power-loss-simulator.md) Power loss for real processes
- [052](decisions/052-local-cluster.md) The local cluster launcher
- [060](decisions/060-simulator-design.md) How the simulator runs production code
- [061](decisions/061-simulator-findings.md) What the simulator and the audit found
- [062](decisions/062-history-audit.md) A black-box audit on real mounts
- [063](decisions/063-ci-on-small-machines.md) CI on small machines
- [112](decisions/112-guarding-the-speed-work.md) What review and fresh seeds found in the speed work
- [170](decisions/170-independent-history-audit.md) An independent history audit
- [171](decisions/171-audit-findings.md) What the history audit found
- [172](decisions/172-audit-review.md) A second review of the audit
- [173](decisions/173-second-audit-findings.md) What the stricter audit found
- [190](decisions/190-kernel-model.md) A model of the kernel in the simulator
- [194](decisions/194-review-of-allowances.md) Review of the remaining allowances
- [226](decisions/226-emulated-machine.md) Testing on Debian's kernel, under systemd and autofs
- [227](decisions/227-build-time.md) Build time
- [228](decisions/228-verification-after-the-fault-fixes.md) Verification after the fault fixes
- [293](decisions/293-regression-tests-on-0.1.0.md) Running the regression tests on 0.1.0
- [256](decisions/256-three-failing-seeds.md) Three failing seeds
- [281](decisions/281-rounds-with-five-voters.md) Rounds of seeds and audits with five voters
- [297](decisions/297-verification-of-the-narrowed-gaps.md) Verification after the narrowed kernel gaps, five voters and zstd
- [1000](decisions/1000-concurrent-checks.md) The checks run as concurrent stages
- [1003](decisions/1003-compiler-cache-across-checkouts.md) The compiler cache hits between checkouts
- [1142](decisions/1142-evidence-for-the-remaining-limits.md) The evidence for the limits that remain
- [1210](decisions/1210-review-of-changed-tests.md) Review of the tests that changed after 0.3.0
- [1503](decisions/1503-export-of-an-interrupted-call.md) The audit rejected the export of an interrupted call (no bug)
- [2063](decisions/2063-past-test-runs.md) Test runs up to release 0.4.0
- [2080](decisions/2080-what-0.4.1-kept.md) What 0.4.1 kept of the work after 0.4.0
- [2083](decisions/2083-expected-failures.md) 2083: An expected failure covers one statement
- [2105](decisions/2105-confirm-disk-gives-up-only-dead-nodes.md) `confirm-disk` gives up only nodes that are down
- [2140](decisions/2140-mirror-state-in-existing-fields.md) The mirror's new state is derived, or kept in fields that 0.4.0 has
- [2121](decisions/2121-readers-that-sleep-on-a-writes-page.md) Keeping the page of a reader that sleeps on a write's page correct
- [2148](decisions/2148-bounded-first-copy.md) The first copy counts only irregular links in memory
- [2201](decisions/2201-one-order-for-all-changes-of-names.md) One order for all of a host's changes of names
- [2163](decisions/2163-one-budget-for-the-first-disk.md) One budget for the writers of the first disk
- [2164](decisions/2164-commits-in-parts.md) The leader proposes a costly Commit in parts
- [2088](decisions/2088-second-reading-of-changed-tests.md) Second reading of the tests that changed for 0.4.0 and 0.4.1
- [2093](decisions/2093-main-job-after-the-fixes.md) The main job after the fixes of 0.4.1
- [2300](decisions/2300-bounded-copy-debt.md) 2300: A bound for each node's debt of copies
- [2321](decisions/2321-throughput-of-a-node.md) 2321: The throughput of a node
- [2343](decisions/2343-time-until-settled.md) 2343: The time until a pool has settled
- [2360](decisions/2360-replay-storm.md) 2360: The replay storm
- [2361](decisions/2361-hot-chunks-with-fixed-seeds.md) 2361: Hot chunks with fixed seeds
- [2380](decisions/2380-512-bit-cipher.md) The cipher on processors with AVX-512
- [2381](decisions/2381-follower-sets.md) A few follower sets for each leader
- [2401](decisions/2401-one-shard-for-concurrent-programs.md) One shard for the new directories of concurrent programs
- [2402](decisions/2402-latency-of-a-frame.md) The latency of a frame
- [2460](decisions/2460-full-size-before-and-after.md) 2460: The main job at full size, before and after the work on its limits
- [2461](decisions/2461-slowest-files.md) 2461: The slowest files, and relieving a congested leader
- [2463](decisions/2463-second-reading-of-changed-tests.md) Second reading of the tests that changed with the work on speed
- [2466](decisions/2466-main-job-after-the-work-on-limits.md) 2466: The main job on one machine after the work on limits

### Operation

- [236](decisions/236-health-and-metrics.md) What health means, advice that works, and request metrics
- [238](decisions/238-trying-the-manual.md) Trying the deployment guide and the runbook
- [277](decisions/277-planned-stops.md) Planned stops

## Bugs

### Bugs of release 0.2.0 and of its fixes: file content and pages

- [300](bugs/300-refused-ring-write-truncated-a-file.md) A refused io_uring write truncated another host's data
- [301](bugs/301-ring-append-overwrote-data.md) An io_uring append overwrote another host's data
- [302](bugs/302-rollback-after-an-invalid-address.md) The rollback of a hidden caller's write from an invalid address
- [303](bugs/303-readers-of-a-dropped-last-page.md) Timeouts in the wait for readers of a dropped last page
- [304](bugs/304-a-readers-page-lock.md) A reader's page lock was taken for the write's
- [305](bugs/305-waiting-writes-took-all-background-slots.md) Waiting writes took all background slots
- [306](bugs/306-bytes-of-a-refused-cached-write.md) The bytes of a refused cached write stay visible during the call
- [307](bugs/307-five-stalling-kernel-seeds.md) Five kernel seeds with a call of about a second
- [308](bugs/308-growth-after-a-lock-timeout.md) The size rose over a delayed append after a timeout
- [309](bugs/309-short-transfers-of-io-uring.md) io_uring repeated a short transfer at its first offset
- [310](bugs/310-file-position-of-io-uring.md) io_uring writes at the file position overwrote each other
- [311](bugs/311-killed-write-outlived-its-process.md) The bytes of a killed write outlived its process
- [312](bugs/312-eintr-after-the-own-copy.md) A write after the caller's own copy got `EINTR`
- [313](bugs/313-random-readers-stalled-an-append.md) Random readers stalled an append
- [314](bugs/314-stat-reported-unreadable-bytes.md) `fstat` reported bytes that could not be read yet
- [315](bugs/315-write-skipped-after-an-interrupted-copy.md) A write after an interrupted copy was skipped
- [316](bugs/316-gaps-without-a-test.md) The remaining gaps of pages, and which of them a test shows
- [320](bugs/320-copies-discarded-mapped-stores.md) `copy_file_range` discarded stores to its first and last page
- [321](bugs/321-sparse-copies-omitted-mapped-stores.md) `cp` and `tar -S` copied zeros in place of mapped stores
- [322](bugs/322-own-truncation-discarded-mapped-stores.md) A host's own truncation discarded its mapped stores
- [323](bugs/323-writeback-replaced-a-later-modify-time.md) A writeback replaced a later modify time
- [324](bugs/324-copy-of-a-written-file-never-ended.md) `cp` of a file that its host kept writing never ended
- [325](bugs/325-joined-copies-were-not-rechunked.md) Files joined with `copy_file_range` never deduplicated
- [326](bugs/326-unused-descriptor-did-not-yield.md) An unused SQLite connection kept its database
- [327](bugs/327-busy-appender-starved-other-hosts.md) A busy appender starved other hosts
- [328](bugs/328-unlink-of-a-relinked-name.md) `unlink` kept failing after another host had relinked the name
- [329](bugs/329-waiting-write-kept-set-id-bits.md) A waiting write kept a set-user-ID bit
- [330](bugs/330-rechunking-passed-as-an-overwrite.md) Re-chunking and a `touch` passed as an overwrite
- [331](bugs/331-copy-hung-in-a-full-pool.md) `cp` of an uncommitted file hung in a full pool

### Bugs of release 0.2.0 and of its fixes: consensus and metadata

- [340](bugs/340-restored-first-node.md) A restored first node led alone
- [341](bugs/341-several-restored-voters.md) Restored voters, old membership changes, and a sole voter's last frames
- [342](bugs/342-moved-group-without-logs.md) A moved shard never recovered from the loss of all its logs
- [343](bugs/343-namespace-repair.md) A repair left two names with one link
- [344](bugs/344-reaping-and-paused-hosts.md) `gc --wait` removed the open file of a paused host
- [345](bugs/345-bounded-file-map-changes.md) Unbounded work in one entry of a file map
- [346](bugs/346-unsynced-directories.md) State that a killed process left unsynced
- [347](bugs/347-outdated-seed-maps.md) An emptied node never found its peers
- [348](bugs/348-inode-numbers-after-a-restore.md) A restored pool reused inode numbers
- [349](bugs/349-rename-over-an-incomplete-entry.md) A rename over an incomplete entry hung in a full pool
- [350](bugs/350-eviction-of-a-large-image.md) An eviction freed small files only after a large one
- [351](bugs/351-logical-bytes-overflow.md) `logical_bytes` wrapped
- [352](bugs/352-health-after-an-accepted-loss.md) Health was `ok` after an accepted loss
- [353](bugs/353-lag-at-scale.md) Three limits at scale that remain

### Bugs of release 0.2.0 and of its fixes: chunks and nodes

- [360](bugs/360-restored-data-disk.md) A restored data disk was never repaired
- [361](bugs/361-unverified-sole-copy.md) A host dropped good bytes in favour of one unverified copy
- [362](bugs/362-repair-of-damaged-containers.md) Repair of damaged containers filled the node
- [363](bugs/363-failed-disk-and-capacity.md) A failed disk still counted against the capacity
- [364](bugs/364-moves-that-cannot-finish.md) Moves filled their targets
- [365](bugs/365-gc-exit-status.md) `gc --wait` exited 0 without having settled
- [366](bugs/366-unwritable-last-disk.md) Write errors on a node's last disk throttled the pool
- [367](bugs/367-another-node-confirmed-copies.md) A node confirmed copies for another whose address led to it
- [368](bugs/368-slow-node-delayed-commits.md) One slow node delayed commits by up to 29 s
- [369](bugs/369-leader-deposed-by-its-own-load.md) A leader was deposed by its own load, for ever
- [370](bugs/370-read-errors-dropped-all-copies.md) Transient read errors made every holder drop its copy
- [371](bugs/371-compaction-exceeded-the-capacity.md) Compaction copied containers that it could not free
- [372](bugs/372-appends-that-fail-with-enospc.md) `ENOSPC` on a disk with free bytes throttled the pool
- [373](bugs/373-two-delays-that-remain.md) Two delays that remain
- [374](bugs/374-flapping-leader-stalled-reads.md) A leader with a flapping link stalled reads for 12 s

### Bugs of release 0.2.0 and of its fixes: journals and recovery

- [380](bugs/380-damaged-rename.md) A damaged rename record deleted a committed file
- [381](bugs/381-damage-to-the-last-sync.md) Damage to the journal's last sync passed as a torn tail
- [382](bugs/382-drain-after-a-loss.md) `drain` exited 0 for data that was only in lost+found
- [383](bugs/383-collected-chunk-taken-for-damage.md) Damage to one file withheld the synced writes of another
- [384](bugs/384-journal-replaced-symlink.md) The first mount replaced a symlink to the journal
- [385](bugs/385-export-across-ownerships.md) `journal export` labelled zeros as complete
- [386](bugs/386-export-stopped-at-an-error.md) `journal export` stopped at the first file that it could not write
- [387](bugs/387-exported-names.md) An export had a replaced version at the file's path
- [388](bugs/388-own-export-was-invisible.md) An evicted host did not see its own export
- [389](bugs/389-synced-records-after-a-disk-error.md) A journal's disk error blocked data that was already synced
- [390](bugs/390-refused-credential-was-latched.md) One refused credential stopped a mount's commits for good
- [391](bugs/391-failed-mounts-outdated-the-journal.md) Refused mounts made the current journal outdated
- [392](bugs/392-continuing-on-a-reverted-file.md) An append or a truncation succeeded on a file that an eviction had reverted
- [393](bugs/393-copy-of-the-latest-mount.md) A copy of a journal released the original's files
- [394](bugs/394-marks-of-reverted-files.md) Calls continued on a reverted file that had no mark
- [395](bugs/395-unreadable-journal.md) An unreadable journal blocked other hosts' reads
- [396](bugs/396-copy-onto-the-journal.md) `cp` onto the journal passed for the original
- [397](bugs/397-new-journal-hid-an-earlier-one.md) `drain` exited 0 on a new journal while the earlier one held a synced write
- [398](bugs/398-export-after-a-restore.md) An export after a restore of the pool had unmarked zeros
- [399](bugs/399-export-listed-as-offline.md) `status` advised evicting a running export
- [400](bugs/400-checks-of-reported-losses.md) Checks that the reports of losses had loosened
- [401](bugs/401-damaged-exchange.md) After a damaged exchange, a replay overwrote the published file
- [402](bugs/402-applied-rename-listed-as-unapplied.md) A rename was both applied and listed as unapplied
- [403](bugs/403-failures-without-records.md) Four old failures whose records were gone

### Bugs of release 0.2.0 and of its fixes: access, mount points and commands

- [410](bugs/410-changes-derived-before-a-wait.md) A waiting `chmod` reverted another host's ACL
- [411](bugs/411-clock-read-before-a-wait.md) A waiting `touch` moved the modify time back
- [412](bugs/412-cached-acls.md) A removed ACL entry stayed in another host's kernel
- [413](bugs/413-system-attributes.md) Any user could change `system.*` attributes
- [414](bugs/414-fsck-and-silent-holders.md) `fsck` counted a silent holder as empty
- [415](bugs/415-fsck-with-a-slow-node.md) `fsck` failed while one node was slow
- [416](bugs/416-complete-list-of-damaged-files.md) `fsck` named only 1,000 damaged files
- [417](bugs/417-check-stop-and-relays.md) `--check-stop` approved the stop of the only relay
- [418](bugs/418-credentials-of-another-pool.md) Another pool's credentials were accepted
- [419](bugs/419-directory-beneath-a-dead-mount.md) The restart of a crashed mount exposed the directory beneath it
- [420](bugs/420-unmounting-by-path.md) A stopping mount detached its successor
- [421](bugs/421-evicted-owner-of-a-directory.md) An evicted host with synced data left `host list`
- [422](bugs/422-interrupted-eviction.md) An interrupted eviction could not be repeated
- [423](bugs/423-relative-data-directories.md) `init` made an absolute data directory relative
- [424](bugs/424-address-of-another-node.md) A dead node was "up" if its address led to another node
- [425](bugs/425-fsck-with-two-replicas.md) `fsck` failed during writes with `--replicas 2`
- [426](bugs/426-expired-credentials.md) An expired credential kept its open connections
- [427](bugs/427-small-defects-of-commands.md) Small defects of commands
- [428](bugs/428-earlier-release-on-upgraded-disks.md) Release 0.2.0 started on upgraded disks
- [429](bugs/429-unexplained-audit-failures.md) Audit failures whose records are gone
- [430](bugs/430-two-races-in-ci.md) Two races that failed CI
- [720](bugs/720-state-directory-of-a-manual-run.md) A manual `node run` missed the unit's records
- [721](bugs/721-authority-of-another-pool.md) Another pool's authority issued credentials
- [722](bugs/722-restore-undoes-revocations.md) A restore of the whole pool undoes revocations (open for whole machines)
- [723](bugs/723-export-of-an-unlinked-file.md) An unlinked file's export took the path of its successor
- [724](bugs/724-unreadable-journal-block.md) One unreadable journal block failed the mount
- [725](bugs/725-memory-of-direct-reads.md) A large direct read was buffered whole
- [726](bugs/726-readahead-delays-release.md) Pending readahead keeps a closed file's lock and ownership

### Bugs of release 0.2.0 and of its fixes: names and permissions

- [450](bugs/450-permission-checks-of-waiting-name-changes.md) A user's waiting `unlink` removed root's file from a sticky directory
- [451](bugs/451-unlinks-after-a-link-without-a-thread-id.md) Consecutive unlinks gave `ESTALE` on a mount in its own PID namespace
- [452](bugs/452-race-in-the-interrupted-push-test.md) A race in the test of an interrupted push
- [453](bugs/453-sync-and-dirsync.md) `sync` and `dirsync` did not make a create durable
- [454](bugs/454-suid-and-dev-in-fstab.md) `suid` and `dev` had no effect through mount(8)
- [455](bugs/455-locks-on-directories-and-fifos.md) Two hosts can both lock one directory or FIFO
- [456](bugs/456-path-descriptors-of-unlinked-files.md) An `O_PATH` descriptor did not keep an unlinked file
- [457](bugs/457-stalls-of-cross-shard-changes.md) Not reproduced: stalls of 5 s in changes across directories
- [458](bugs/458-waiting-name-change-moved-times-back.md) A waiting change of names moved a directory's times back
- [459](bugs/459-watchdog-aborted-a-successor.md) A killed mount's watchdog aborted the next mount
- [460](bugs/460-bind-mounts-of-a-dead-mount.md) A mount on top of a dead one reached its bind mounts
- [461](bugs/461-write-permission-of-waiting-changes.md) A waiting `truncate` ignored a `chmod`
- [462](bugs/462-uncommitted-chown-and-sticky-directories.md) The new owner's `unlink` gave `ESTALE` on one host
- [463](bugs/463-former-owners-were-never-forgotten.md) `fchmod` gave `ESTALE` long after another host's `chgrp`
- [464](bugs/464-removal-behind-an-inode-lock.md) An `unlink` that waited in the kernel escaped the recheck
- [465](bugs/465-new-owner-of-a-directory.md) The new owner of a directory got `EPERM` for a second
- [466](bugs/466-following-a-moved-directory.md) `..` led to the former parent of a moved directory
- [467](bugs/467-what-fuse-leaves-open-for-names.md) Wrong errors and stale paths that stay open
- [468](bugs/468-empty-chown-cleared-set-id-bits.md) Any user cleared a file's set-ID bits
- [469](bugs/469-default-acl-cleared-set-group-id.md) A default ACL cleared its directory's set-group-ID bit
- [470](bugs/470-unused-fstab-entry.md) The mount helper took `suid` and `dev` from an unused fstab entry
- [471](bugs/471-link-count-test-under-emulation.md) A test of link counts got `EBUSY` under emulation
- [540](bugs/540-killed-writer-lost-mapped-stores.md) A killed direct writer lost another process's mapped stores
- [541](bugs/541-raw-calls-with-a-path.md) A waiting `futimesat` or `setxattrat` ignored a `chmod`
- [500](bugs/500-damaged-directory-rename.md) Writes were replayed below a directory whose rename was lost
- [501](bugs/501-export-on-a-restored-version.md) An export trusted a version that a restore had brought back
- [502](bugs/502-earlier-mount-ended-later.md) `drain` exited 0 after the host's earlier mount had ended with a backlog
- [503](bugs/503-removed-newest-link.md) A rename published a reverted file whose newest link was removed
- [504](bugs/504-eviction-cuts-an-append.md) An eviction can leave the first part of an append
- [505](bugs/505-skip-record-without-a-subject.md) A slow salvage of a damaged journal crashed the mount
- [542](bugs/542-killed-direct-reader.md) A killed process waited in an `O_DIRECT` read
- [543](bugs/543-ring-write-of-an-ended-job.md) An ended job's io_uring write overwrote later data
- [544](bugs/544-mount-after-a-slow-drain.md) A mount right after an unmount failed
- [545](bugs/545-short-write-of-tar.md) The audit took a short write of `tar` for a spurious error
- [546](bugs/546-requests-behind-direct-writes.md) Requests wait behind a deep queue of direct writes
- [547](bugs/547-empty-journal-id.md) An empty `--journal` forgot the whole host
- [548](bugs/548-probe-below-a-detached-disk.md) The latency probe writes below a detached disk
- [680](bugs/680-copy-restored-in-place.md) A journal copy that was restored in place passed for the original
- [681](bugs/681-paths-of-removed-links.md) Reports named a file by a removed link
- [682](bugs/682-rewritten-reverted-file.md) A reverted file gave `EIO` after another host had rewritten it
- [683](bugs/683-umount-helper-timeout.md) The `umount` helper ignored `--stop-timeout`
- [684](bugs/684-unfinished-appends.md) An eviction left the first part of an append
- [685](bugs/685-early-commits.md) One blocked chunk delayed the host's later files
- [520](bugs/520-mutations-that-few-seeds-showed.md) Two mutations depended on rare seeds
- [521](bugs/521-an-election-discarded-an-intact-replica.md) A missed election discarded an intact replica
- [522](bugs/522-unwritable-majority-lost-its-leader.md) A majority that could not append lost its leader
- [523](bugs/523-recovered-node-kept-the-only-mark.md) A recovered node kept the mark that a slow one needed
- [524](bugs/524-cluster-start-exposed-the-directory.md) `cluster start` exposed the directory beneath a dead mount
- [549](bugs/549-eintr-after-a-local-writeback.md) A write after `O_TRUNC` got `EINTR` beside a local mapping
- [550](bugs/550-truncating-opens-block-a-read.md) Two truncating writers and a reader block each other
- [525](bugs/525-unverified-leader-overwrote-a-replica.md) An unverified leader overwrote an intact replica
- [580](bugs/580-remounted-disk-ends-a-blocked-move.md) The remedy for `move_blocked` deleted the only copies
- [581](bugs/581-disk-detaches-during-a-move.md) `node remove` succeeded without the chunks of a detached disk
- [582](bugs/582-damaged-store-on-a-leaving-node.md) A leaving node with a damaged store deleted its intact containers
- [583](bugs/583-move-after-a-lost-index.md) A move that follows the accepted loss of an index drops intact chunks
- [560](bugs/560-map-of-an-abandoned-history.md) The map of an abandoned history deleted replicas
- [620](bugs/620-replicas-that-a-map-omits.md) A map alone decided that a replica was obsolete
- [621](bugs/621-loss-in-the-control-group.md) Only one node knew of an accepted loss, and node ids were reused
- [622](bugs/622-first-map-from-a-revoked-node.md) A new process took its first map from a revoked node
- [623](bugs/623-inode-numbers-after-any-restore.md) An unrecognized or repeated restore reuses inode numbers
- [561](bugs/561-removed-node-ended-data-lost.md) Removing the node that had accepted a loss ended `data_lost`
- [562](bugs/562-fsck-named-a-removed-link.md) `fsck` named an intact file as damaged
- [563](bugs/563-drain-omitted-mapped-stores.md) `drain` omitted the stores to a mapping
- [584](bugs/584-blocked-move-stopped-growth.md) A blocked move kept other groups at one voter
- [700](bugs/700-waiting-change-through-a-descriptor.md) A waiting `fsetxattr` ignored a `chmod`
- [701](bugs/701-set-group-id-without-group-execute.md) A non-member's write kept set-group-ID
- [640](bugs/640-ring-write-after-an-exit.md) An io_uring write applied after its process had exited
- [702](bugs/702-move-to-a-cached-name.md) `..` stayed old after a move to a cached name
- [703](bugs/703-path-descriptor-after-a-remote-removal.md) An `O_PATH` descriptor lost a file that another host removed
- [704](bugs/704-early-rename-after-a-drain.md) An early rename gave up bytes that `drain` had confirmed
- [705](bugs/705-full-journal-disk.md) `ENOSPC` from the journal's disk passed for a full pool
- [706](bugs/706-fsck-with-large-xattrs.md) `fsck` failed on directories with large xattrs
- [641](bugs/641-outdated-file-position.md) io_uring writes at the position of a direct descriptor overwrote each other
- [707](bugs/707-overlapping-idle-appenders.md) Overlapping idle appenders starved another host
- [708](bugs/708-reader-blocked-a-disconnected-appender.md) `tail -f` blocked the appends of a disconnected host
- [709](bugs/709-touch-of-a-running-program.md) Another host's `touch` gave a running program `SIGBUS`
- [660](bugs/660-drops-of-pinned-pages.md) Drops of pages lost a direct read into a mapping
- [642](bugs/642-spilled-writes.md) Other requests waited behind a deep queue of writes
- [643](bugs/643-size-store-after-a-truncating-open.md) A late size store undid the truncation of an open
- [644](bugs/644-flags-ioctl-under-the-inode-lock.md) `FS_IOC_SETFLAGS` got `ESTALE` after another host's append
- [600](bugs/600-adopted-copies-were-not-flushed.md) A replica reported adopted copies as durable
- [601](bugs/601-staged-copy-on-a-failed-disk.md) A copy that was staged on a failed disk was never repaired
- [602](bugs/602-blocked-move-stalled-its-node.md) A blocked move stopped the growth of chunk shards, and its node's verification
- [603](bugs/603-repair-behind-a-long-link.md) `gc --wait` took minutes beside a link of 200 ms
- [604](bugs/604-endless-compaction.md) A nearly full node compacted small chunks without end
- [661](bugs/661-writeback-before-a-refused-write.md) A writeback stored the bytes of a write that then failed
- [662](bugs/662-timeouts-that-decide-a-byte.md) The three timeouts that decided a byte (partly open)
- [646](bugs/646-restarted-call-retook-the-inode-lock.md) A restarted call took the inode lock again, and returned `ESTALE`
- [710](bugs/710-fsck-skipped-written-files.md) `fsck` passed over the wrong links of a file that was being written
- [711](bugs/711-repair-exposed-private-files.md) `fsck --repair` exposed private files
- [712](bugs/712-second-silence-of-a-host.md) A host's second outage had no grace period
- [713](bugs/713-drain-ignored-a-later-journal.md) `drain` ignored a later journal of its host
- [714](bugs/714-mounted-host-after-a-restore.md) A host that stayed mounted during a restore read abandoned content
- [715](bugs/715-sole-peer-of-a-congested-node.md) A congested node suspected its only peer, for ever
- [716](bugs/716-mark-in-an-overloaded-pool.md) A node was marked as slow although all nodes stalled
- [740](bugs/740-misattributed-ring-entries.md) `PositionGuard` attributed requests to the wrong io_uring entries (partly open)
- [645](bugs/645-growth-behind-a-cached-write.md) A waiting cached write blocks each `stat` of its file (open)
- [741](bugs/741-reader-of-a-page-beyond-the-size.md) Growth did not wait for the reader of a page beyond the size
- [717](bugs/717-sequential-read-on-a-slow-link.md) A sequential read nearly stops on a slow link
- [718](bugs/718-surplus-copies-after-settling.md) `gc --wait` could leave surplus copies
- [750](bugs/750-obsolete-replica-after-an-accepted-loss.md) An accepted loss lets an obsolete replica replace the current ones
- [780](bugs/780-signal-after-a-writeback.md) A write failed after a writeback had stored some of its bytes (partly open)
- [800](bugs/800-synchronous-direct-io.md) io_uring writes at the position still overwrote each other (partly open)
- [801](bugs/801-moves-before-a-repeated-call.md) `..` stayed old after a remote move and a local `rename` or `mkdir` (partly open)
- [802](bugs/802-flags-in-other-namespaces.md) A read-only copy in another mount namespace became writable after a crash (partly open)
- [803](bugs/803-watch-on-an-unprivileged-mount.md) An inotify watch kept a removed file on an unprivileged mount
- [804](bugs/804-noappend-and-interrupted-copies.md) `RWF_NOAPPEND` of a hidden caller, and the count of an interrupted copy (open)
- [860](bugs/860-limits-of-four-fault-tests.md) Four fault tests had been loosened
- [820](bugs/820-registration-pinged-a-crashed-mount.md) A salvage waited for a reply from the crashed mount
- [751](bugs/751-stalled-reads-hold-the-budget.md) A stalled `O_DIRECT` read delays reads of local files
- [840](bugs/840-concurrent-reads-of-a-fragmented-file.md) Concurrent reads of a fragmented file never ended
- [841](bugs/841-upload-that-no-majority-can-store.md) An upload that no majority could store blocked GC and elections
- [842](bugs/842-slow-node-after-a-lengthened-mark.md) A recovered node kept a lengthened mark that a slow one needed
- [843](bugs/843-epoch-sorted-at-each-election.md) A large GC epoch was sorted again after each election
- [760](bugs/760-epoch-after-a-loss.md) Moves in a restored pool needed every shard
- [761](bugs/761-counters-follow-the-clock.md) A restore repeated inode numbers, versions and node ids
- [762](bugs/762-fsck-before-the-recount.md) `fsck` asked again for a loss to be accepted
- [763](bugs/763-indistinguishable-restores.md) Three cases that no process can recognize (open)
- [764](bugs/764-restored-ownership.md) A mounted host does not release an ownership that a restore has brought back (open)
- [781](bugs/781-repeated-eintr-of-a-direct-write.md) A repeated direct write kept getting `EINTR`
- [782](bugs/782-timeout-for-an-unknown-page.md) A write waited only 100 ms for a drop on a mount that cannot reach its nodes
- [783](bugs/783-updates-beside-a-waiting-write.md) A waiting cached write blocked each `stat` of its file (partly open)
- [784](bugs/784-direct-io-for-hidden-callers.md) A timeout still decided the bytes of a hidden reader (superseded by 1020)
- [785](bugs/785-pinned-pages-on-ext4.md) The lost direct read into a mapping cannot be reported (open)
- [765](bugs/765-newer-map-of-a-fork.md) The newer map of a fork hid the later nodes
- [766](bugs/766-fsck-after-a-lost-directory-rename.md) `fsck` named intact files after a lost rename of a directory
- [844](bugs/844-metadata-filled-the-first-disks.md) Metadata filled the first disks, and the pool stopped
- [821](bugs/821-drain-checker-of-the-simulator.md) The simulator accepted any report of another journal
- [822](bugs/822-synchronous-appends.md) An eviction left the first part of an uncached `O_SYNC` append
- [823](bugs/823-acknowledgement-covered-later-journals.md) An acknowledgement hid the backlog of a later journal
- [824](bugs/824-locks-of-a-failed-journal.md) A host with a failed journal took locks that it never released
- [880](bugs/880-exceptions-that-were-no-known-issues.md) Broken promises were described as the design (open)
- [861](bugs/861-manifest-damage-as-a-torn-tail.md) Damage to the MANIFEST passed for a torn tail
- [862](bugs/862-records-of-an-upgraded-manual-run.md) An upgraded manual `node run` ignored its records
- [863](bugs/863-two-short-grace-periods.md) Two grace periods for open, unlinked files were short
- [864](bugs/864-detached-first-disk.md) A node wrote below its detached first disk
- [865](bugs/865-slow-host-was-offline.md) A host with a long round trip was listed as offline
- [866](bugs/866-unlimited-http-connections.md) Idle HTTP connections exhausted a node's descriptors
- [867](bugs/867-failed-disks-metric.md) The metric of failed disks omitted unwritable ones
- [868](bugs/868-damaged-stamp-of-a-second-disk.md) A damaged stamp on a second disk prevented a node's start
- [869](bugs/869-scrub-repaired-planted-damage.md) The scrub repaired a test's planted damage
- [825](bugs/825-retained-copies-in-a-full-pool.md) Retained copies held the space that their export needed
- [826](bugs/826-sessions-of-evictions.md) Each eviction leaked a session
- [890](bugs/890-unreadable-sector-in-an-open-container.md) One unreadable sector prevented a node's start
- [891](bugs/891-slow-node-among-stalls.md) A commit took 11 s if a node became slow while all nodes stalled
- [970](bugs/970-recovered-file-in-the-root.md) The repair of an old log exposed a private file
- [971](bugs/971-forget-with-a-slow-clock.md) `host forget` with a slow clock revoked nothing
- [972](bugs/972-node-add-after-a-restore.md) `node add` after a restore repeated node ids (partly open)
- [973](bugs/973-health-before-a-move.md) Health was `ok` just before replicas moved
- [974](bugs/974-refused-record-leaked-a-lock.md) A refused record during an unlock leaked the lock
- [975](bugs/975-postponement-ended-a-grace-period.md) Other hosts' outages ended a paused host's grace period
- [976](bugs/976-failed-thread-start.md) A failed start of a thread ended the process
- [977](bugs/977-unreadable-superblock.md) The error for an unreadable superblock named no block
- [978](bugs/978-unbounded-http-requests.md) One HTTP client kept a mount alive, or took its memory
- [979](bugs/979-lost-membership-had-no-remedy.md) A restored shard waited for a running node, and `status` named no remedy
- [930](bugs/930-outdated-metadata-refusal.md) An outdated refusal of metadata blocked a disconnected host
- [931](bugs/931-clones-filled-the-first-disk.md) Clones filled the first disk
- [932](bugs/932-appended-disk-leaves-the-pool-full.md) An appended disk left the pool full
- [950](bugs/950-start-on-a-full-first-disk.md) A node aborted at its start on a full first disk
- [951](bugs/951-gc-exit-status-in-an-exhausted-pool.md) `gc --wait` exited 0 and freed nothing
- [952](bugs/952-late-space-reports.md) A slow node counts as having unlimited space (superseded by 1122)
- [953](bugs/953-holes-filled-the-first-disks.md) Holes filled the first disks
- [954](bugs/954-rechunking-exhausted-the-reserve.md) Re-chunking exhausted the reserve
- [955](bugs/955-gc-failed-beside-a-slow-node.md) `gc --wait` failed after a slow node had settled
- [956](bugs/956-recount-passed-for-a-swept-epoch.md) A recount passed for a swept epoch, and intact chunks were deleted
- [957](bugs/957-idle-pool-test-raced-the-gc-interval.md) A test raced the GC interval
- [900](bugs/900-truncation-beside-a-truncating-open.md) A truncation beside an `O_TRUNC` open left the old bytes readable
- [901](bugs/901-estale-during-an-outage.md) A path walk got `ESTALE` because a `rename` waited for the hive
- [910](bugs/910-revocation-with-a-detached-disk.md) A revocation during a detachment of the first disk lapsed at the next start
- [870](bugs/870-repair-took-a-needed-slow-link.md) Repairs took a slow link that commits needed
- [871](bugs/871-a-third-rare-mutation.md) A third mutation depended on rare seeds
- [872](bugs/872-transient-wait-in-a-test-setup.md) A test took a transient wait for a blocked thread
- [940](bugs/940-mkdir-of-a-moved-directory.md) `mkdir` of a moved directory got `ESTALE` beside a `rename` (partly open; continued in 1060)
- [941](bugs/941-covered-copy-stopped-propagation.md) A covered read-only copy kept the new mount from all namespaces (partly open)
- [942](bugs/942-writeback-undid-a-truncating-open.md) A writeback undid an open with `O_TRUNC`
- [985](bugs/985-emulator-hangs-on-patched-code.md) The emulated machine hung while it booted
- [873](bugs/873-unexplained-eintr-in-a-seed.md) A write got `EINTR` in one kernel seed (open)
- [960](bugs/960-elected-leader-taken-for-an-outage.md) A host took an elected leader's first commit for an outage
- [961](bugs/961-chance-marks-among-stalls.md) A node is marked by chance while all nodes stall (partly open)
- [962](bugs/962-readahead-delayed-other-reads.md) Readahead delayed other reads on a slow link
- [963](bugs/963-sole-peer-timeout-outlasted-its-reason.md) The timeout for a sole peer outlasted its reason
- [943](bugs/943-change-time-after-an-unlink.md) A file's change time moves back after the removal of one of its links (superseded by 1202)
- [944](bugs/944-close-of-a-reader-keeps-locks.md) The close of a read-only descriptor keeps the locks of other descriptors (superseded by 1043)
- [964](bugs/964-replaced-sole-voter-founded-an-empty-shard.md) A replaced sole voter founded an empty shard (superseded by 1100)
- [996](bugs/996-disk-busy-after-the-node-ended.md) A test's `umount` of a stopped node's disk got `EBUSY`
- [945](bugs/945-slow-probe-of-the-readable-size.md) On a busy machine, `fstat` still reported bytes that could not be read yet (superseded by 1021)
- [986](bugs/986-creation-beneath-a-submount.md) `mkdir` and `link` acted beneath the submount of a moved directory (superseded by 1060)
- [987](bugs/987-truncating-open-failed-an-fsync.md) In a full pool, an open with `O_TRUNC` made the next `fsync` fail
- [988](bugs/988-read-only-copy-in-the-own-namespace.md) A read-only copy in the mount's own namespace was writable after a crash
- [989](bugs/989-gc-waited-on-a-slow-former-leader.md) GC waited on a slow former leader
- [990](bugs/990-restart-forgotten-behind-a-rename.md) A restarted `rename` got `ESTALE` behind two others during an outage (open)
- [991](bugs/991-majority-lost-in-a-partition.md) In a partition, `majority_lost` advised an avoidable loss
- [992](bugs/992-forget-with-a-fast-clock.md) After `host forget` with a fast clock elsewhere, the name stays refused (superseded by 1103)
- [997](bugs/997-moves-off-a-first-disk.md) Moving containers used up the journal reserve, and repeated failed moves
- [998](bugs/998-audit-awaited-a-leaving-replica.md) An audit held GC for 20 s while it awaited a leaving replica
- [994](bugs/994-truncating-open-drops-a-later-store.md) An open with `O_TRUNC` drops a mapped store that follows a concurrent extension (superseded by 1040)
- [999](bugs/999-unsynced-append-looked-misplaced.md) An unsynced append that a power cut removed looked like a wrong read (no bug)

### Bugs of release 0.3.0

- [1001](bugs/1001-rocksdb-threads-and-workspace.md) RocksDB's subcompaction threads, and the space for level 0
- [1002](bugs/1002-unused-journal-blocks.md) A mount skips unreadable journal blocks that it does not need
- [1020](bugs/1020-serve-only-visible-callers.md) Serve only callers that the mount can inspect
- [1021](bugs/1021-size-probe-by-file-handle.md) `stat` reported bytes that could not be read yet
- [1022](bugs/1022-narrower-position-guard.md) A narrower guard for positions that io_uring does not advance
- [1040](bugs/1040-truncation-under-the-inode-lock.md) An open with `O_TRUNC` truncates under the inode lock
- [1041](bugs/1041-calls-at-an-outdated-size.md) A plain write at an outdated size got `EINTR`
- [1042](bugs/1042-exact-count-of-a-copy.md) An interrupted copy had copied more than it reported
- [1043](bugs/1043-each-close-sends-flush.md) Each close sends `FLUSH`
- [1060](bugs/1060-mounts-below-a-moved-directory.md) A creation through a symlink acted beneath the submount of a moved directory
- [1061](bugs/1061-orphans-kept-by-cached-entries.md) Cached entries kept removed directories and FIFOs from GC
- [1100](bugs/1100-a-sole-voter-waits-for-a-bootstrap.md) A sole voter waits for a bootstrap
- [1101](bugs/1101-revocations-need-a-majority.md) A new process needs a majority of its configured nodes
- [1102](bugs/1102-hosts-remember-the-last-node-id.md) Hosts remember the pool's last node id
- [1103](bugs/1103-revocation-by-generation.md) `host forget` revokes by generation
- [1104](bugs/1104-emptied-successor.md) A former holder replaced an emptied sole voter
- [1122](bugs/1122-late-space-reports.md) A late space report counts
- [1140](bugs/1140-reaper-discarded-a-silent-owners-orphan.md) An eviction exported an undamaged file as `.incomplete`
- [1141](bugs/1141-fsck-after-a-holders-restart.md) `fsck` reported temporary copies as a problem after a restart
- [1143](bugs/1143-blocked-tasks-on-linux-6.1.md) Two blocked tasks on Linux 6.1 were not reproduced (open)
- [1200](bugs/1200-timeouts-failed-reads.md) Two timeouts turned an outage into an error
- [1201](bugs/1201-change-of-many-open-files.md) A change of many open files stalled their host
- [1202](bugs/1202-records-keep-a-later-change-time.md) An overtaken record moved a file's change time back
- [1204](bugs/1204-rack-tolerance-of-a-full-pool.md) An outage ended a full pool's rack tolerance for good
- [1205](bugs/1205-prefixes-of-a-direct-copy.md) The audit rejected a valid prefix of a direct copy (no bug)
- [1206](bugs/1206-restore-test-raced-a-journals-tail.md) A restore test raced the tail of a second journal (no bug)
- [1207](bugs/1207-locks-that-end-after-a-second-and-a-half.md) A test's blocked locks ended by themselves after 1.5 s (no bug)
- [1363](bugs/1363-aligned-overwrites-at-the-position.md) Aligned io_uring overwrites at the file position replaced each other
- [1440](bugs/1440-unreported-losses-of-small-groups.md) Small groups lost committed entries without a report
- [1442](bugs/1442-space-for-accepted-writes.md) A write waits for journal space, and its fsync does not
- [1443](bugs/1443-export-of-unreadable-files.md) A running mount exports a file whose journal block is lost
- [1444](bugs/1444-spilled-entries.md) One snapshot suffices for a follower
- [1501](bugs/1501-surplus-copies-reread.md) Extra voters made the holders read the same copies without end
- [1460](bugs/1460-hung-disk-beside-a-slow-link.md) A leader stayed on a hung disk beside a slow link

### Bugs found during the work on release 0.4.0

- [1610](bugs/1610-gc-ran-during-a-fork.md) GC ran during a reported fork
- [1611](bugs/1611-discarded-nodes-replaced-a-kept-shard.md) `confirm-disk` discarded a vote floor, so an empty log replaced intact replicas
- [1701](bugs/1701-delayed-uploads-stalled-duplicates.md) One new chunk stalled a stream of duplicates
- [1801](bugs/1801-mirror-finds.md) A stalled mirror run gave an old name to a later tree
- [1803](bugs/1803-zeros-after-a-remote-truncation.md) A read returned zeros after another host had truncated and rewritten the file
- [1802](bugs/1802-link-count-under-a-removed-name.md) The audit saw a link count of 1 under a name that was being removed (no bug)
- [1900](bugs/1900-reused-node-ids-in-file-handles.md) A file handle from an earlier mount opened another file
- [1902](bugs/1902-zeros-after-a-throttled-write.md) `sendfile` returned zeros after a throttled write
- [1903](bugs/1903-zeros-after-two-remote-growths.md) A read returned zeros after another host had extended the file twice
- [1904](bugs/1904-two-failures-of-fresh-kernel-seeds.md) A crash at the addition of a disk, and a pool that never settled
- [2001](bugs/2001-paths-that-selected-another-tree.md) A command's path selected another tree
- [2062](bugs/2062-upload-without-credits-starved.md) An upload without credits was starved
- [2064](bugs/2064-surplus-copy-after-a-substitution.md) A member that returned to its position kept a surplus copy

### Bugs of release 0.4.0

- [2081](bugs/2081-divided-tail-after-a-power-cut.md) Equal files kept different last chunks after a power cut
- [2082](bugs/2082-loss-of-an-inode-without-a-path.md) The audit found no cause for a reported loss (no bug)
- [2084](bugs/2084-rack-tolerance-by-votes.md) Rack tolerance was judged by votes, not by bytes
- [2085](bugs/2085-job-before-the-mount-unit.md) A job that was ordered after the mount unit wrote to the local disk
- [2086](bugs/2086-refusals-that-lasted.md) Two refusals of a credential lasted for good
- [2087](bugs/2087-requests-beside-races-and-outages.md) Four requests went wrong beside a race or an outage
- [2100](bugs/2100-gc-wait-raced-with-replica-removal.md) `gc --wait` raced with the removal or split of a replica
- [2101](bugs/2101-repeated-confirm-disk-erased-a-running-replica.md) A repeated `confirm-disk` erased the replicas of a running node
- [2102](bugs/2102-confirm-disk-erased-a-replica-that-missed-a-split.md) One `confirm-disk` erased the replica of a node that had missed a split
- [2103](bugs/2103-repeated-confirm-disk-prevented-the-election.md) A repeated `confirm-disk` prevented the election
- [2104](bugs/2104-fsck-named-files-whose-chunks-were-in-containers.md) `fsck` named files whose chunks two nodes still had
- [2060](bugs/2060-mirror-holds-and-unreachable-projects.md) A mirror removed a held snapshot, and kept a removed file
- [2141](bugs/2141-mirror-loses-directories-after-a-repair.md) After a repair of the source, a successful run deleted directories from the mirror
- [2142](bugs/2142-mirror-never-resends-lost-chunks.md) Chunks that a mirror had lost were never sent again
- [2143](bugs/2143-mirror-trusts-its-base-after-a-loss.md) After a shard of a mirror lost entries, runs succeeded with files missing
- [2144](bugs/2144-full-mirror-remedy-destroys-the-last-copy.md) A full mirror stayed stuck, and the advised remedy destroyed its last copy
- [2145](bugs/2145-damaged-chunk-blocks-promotion.md) One damaged chunk blocked `mirror promote` permanently
- [2146](bugs/2146-mirror-stuck-on-a-lost-source-chunk.md) After the source lost a chunk, every run failed, also once its file was removed
- [2147](bugs/2147-mirror-fails-on-a-slow-link.md) A run failed on a working link of 1 MiB/s
- [2180](bugs/2180-refused-writebacks-were-dropped-in-silence.md) Stores to a mapping were dropped in silence at a quota and in a full pool
- [2181](bugs/2181-snapshot-mounts-never-learned-a-new-map.md) A snapshot mount trusted revoked nodes, and hung after its nodes were replaced
- [2182](bugs/2182-snapshot-invented-the-permissions-of-a-project.md) A restore opened a scratch or nested project to all users
- [2183](bugs/2183-snapshot-mount-of-a-nested-project-was-empty.md) A snapshot mount of a nested project was empty
- [2184](bugs/2184-fsck-named-intact-snapshots.md) `fsck` named intact snapshots as damaged
- [2185](bugs/2185-snapshots-of-a-moved-project-gave-estale.md) `.snapshots` of a moved project gave `ESTALE`
- [2186](bugs/2186-snapshot-could-not-cover-an-earlier-mount.md) The documented update of a snapshot mount was refused
- [2187](bugs/2187-schedule-read-months-as-minutes.md) `--keep 1M:12` kept twelve minutes
- [2106](bugs/2106-status-advised-starting-a-removed-node.md) `status` advised starting a removed node
- [2120](bugs/2120-reader-sleeping-on-a-writes-page.md) Reads returned zeros or misplaced bytes beside a waiting write, on Linux 6.1
- [2188](bugs/2188-stores-to-a-remounted-snapshot.md) A snapshot mount that root has remounted accepts stores to a mapping (open)
- [2200](bugs/2200-changes-of-names-overtook-each-other.md) A host's changes of names overtook each other
- [2202](bugs/2202-a-cut-link-gave-old-bytes.md) One cut link made other hosts read old bytes for 7 s
- [2220](bugs/2220-a-stop-discarded-mapped-stores.md) A clean stop discarded mapped stores, and reported success
- [2221](bugs/2221-unlocks-and-renames-overtook-writebacks.md) Unlocks, renames and recalls overtook the writebacks of `munmap`
- [2222](bugs/2222-a-journal-was-created-beneath-its-late-disk.md) A mount created a blank journal beneath the mount point of its late disk
- [2223](bugs/2223-a-hung-cache-disk-kept-the-journal-locked.md) A hung cache disk kept the journal of a killed mount locked
- [2224](bugs/2224-an-unmount-after-a-crash-did-not-propagate.md) On Linux 6.1, the unmount of a replaced mount did not propagate
- [2160](bugs/2160-index-merge-deadlocks-full-node.md) An index merge deadlocked the nodes of a full pool
- [2161](bugs/2161-writes-after-a-trim-stall-the-pool.md) Small writes after a trim stalled the whole pool
- [2162](bugs/2162-many-xattrs-stall-the-pool.md) Many xattrs of one inode stalled the whole pool
- [2089](bugs/2089-four-kernel-seeds.md) Four kernel seeds that failed while the schedules changed
- [2240](bugs/2240-several-hosts-succeeded-in-one-rename.md) Several hosts succeeded in one `rename`
- [2241](bugs/2241-repair-moved-inodes-out-of-their-project.md) `fsck --repair` moved inodes out of their project
- [2242](bugs/2242-blocked-move-held-the-rename-lock.md) A directory move that needed an unavailable shard stalled all other moves
- [2090](bugs/2090-confirm-disk-ignored-a-later-node.md) `confirm-disk` gave up a running node that the emptied nodes did not know
- [2091](bugs/2091-early-writeback-in-a-test.md) A test's stores were written back before its write was cancelled
- [2092](bugs/2092-test-of-a-blocked-move-raced-its-handover.md) The test of a blocked move raced the move's handover
- [2094](bugs/2094-hang-timeout-under-the-thread-sanitizer.md) A test's hang timeout was too short for ThreadSanitizer (no bug)
- [2301](bugs/2301-slow-node-filled-the-pool.md) A slow node's debt of copies filled the pool
- [2320](bugs/2320-slow-links-stayed-unmarked.md) Two links of 1 Gbit/s were never marked, and equal disks were
- [2340](bugs/2340-unbounded-log-of-a-follower.md) 2340: A returning node used several times `node.memory`
- [2341](bugs/2341-epoch-with-many-shards.md) 2341: A GC epoch took memory for each pair of shards
- [2342](bugs/2342-dropped-copies-among-live-ones.md) 2342: Dropped fourth copies stayed in containers
- [2362](bugs/2362-failed-hosts-stall-the-replay-schedule.md) Hosts that failed during a storm stalled the other replays
- [2400](bugs/2400-a-renamed-small-file-had-no-name.md) A synced and renamed small file had no name while its host was down
- [2420](bugs/2420-appends-refused-beside-readers.md) Plain appends got EINTR beside readers, before Linux 7.3
- [2421](bugs/2421-sole-writer-detaches-a-pinned-page.md) A sole writer's write lost a direct read into a mapping, on Linux 7.3
- [2422](bugs/2422-aligned-ring-calls-reuse-the-position.md) Aligned io_uring calls at the offset -1 repeated or overwrote bytes
- [2423](bugs/2423-read-gets-estale-beside-a-waiting-truncation.md) A read got ESTALE while a truncation waited on its host
- [2424](bugs/2424-two-kernel-seeds-with-estale.md) Two kernel seeds gave a path walk ESTALE (open)
- [2440](bugs/2440-confirm-disk-gave-up-a-starting-node.md) `confirm-disk` gave up a node that was opening its store
- [2441](bugs/2441-mapped-stores-exhausted-the-reserve.md) One job's mapped stores exhausted a full pool's reserve, and exceeded its quota without bound
- [2443](bugs/2443-a-journal-in-memory-was-accepted.md) A journal on tmpfs was accepted
- [2444](bugs/2444-a-journal-needed-fallocate.md) No journal could be created without `fallocate`
- [2462](bugs/2462-lost-reply-of-node-add.md) A pool of one node stayed unavailable after an interrupted `node add`
- [2464](bugs/2464-gap-in-the-limit-of-duplicates.md) The limit on a backlog of duplicates lapsed every 3 s
- [2465](bugs/2465-probes-on-a-very-slow-link.md) An upload never ended on a link of 32 KiB/s
- [2467](bugs/2467-undetected-mutation.md) The simulator no longer detects one mutation
