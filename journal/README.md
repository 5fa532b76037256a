# Journal

Each entry records one design decision as it was made: the problem, the options, the numbers and what failed.
A later entry may supersede an earlier one. [docs/](../docs/) describes the product as it is.

## Runtime, network and formats

- [001](001-concurrency-model.md) Concurrency model: coroutines on single-threaded loops
- [020](020-event-loop-and-disk.md) The event loop and disk access on Linux
- [021](021-tls-record-layer.md) TLS: OpenSSL's handshake, our record layer
- [022](022-failure-detection.md) Telling a dead peer from a slow one
- [024](024-page-faults-and-wakeups.md) Page faults and wakeups
- [025](025-message-encoding.md) A codec of our own instead of Protocol Buffers
- [113](113-relays.md) Bypassing a cut link
- [130](130-io-and-rpc-review.md) Review of `src/io` and `src/rpc`
- [132](132-thread-sharing.md) Thread sharing between loops
- [134](134-loop-scheduler.md) A scheduler for a node's loops
- [221](221-checks-that-peers-reach.md) Checks that a peer or a log entry can reach
- [225](225-format-evolution.md) Golden schemas and mixed versions
- [264](264-revocation-limit.md) Revocations are bounded, not deleted

## Consensus

- [030](030-consensus.md) Consensus: one small multi-Raft implementation
- [031](031-restart-rule.md) The restart rule, without disk identities
- [032](032-shared-raft-log.md) One Raft log per node, with checkpoints in the key-value store
- [033](033-raft-cost.md) What replication costs, and how it was reduced
- [160](160-elections-under-load.md) Elections under saturating reads
- [215](215-comparing-replicas.md) Comparing replicas, and snapshots that finish
- [260](260-enlarged-quorum.md) Restarting without one node
- [261](261-extra-voters.md) Five voters with three holders
- [262](262-stopped-replicas.md) Replicas that stop at an undecodable entry

## Placement and slow nodes

- [050](050-placement.md) Shard counts and placement
- [051](051-replica-moves.md) Moving replicas and distributing the map
- [166](166-lagging-replicas.md) A third replica that is alive but slow
- [220](220-slow-nodes.md) One slow node

## Chunks and their storage

- [040](040-containers.md) Containers and their recovery
- [041](041-chunk-index.md) The chunk index
- [042](042-repair-and-surplus-copies.md) Repair, damage and surplus copies
- [043](043-upload-flow-control.md) Upload flow control and the full pool
- [070](070-chunking.md) Chunking
- [271](271-stored-bytes.md) Stored bytes of images and toolchains
- [071](071-hashing.md) BLAKE3 at odd lengths, and compression
- [133](133-offers-without-a-barrier.md) Offers without a read barrier
- [135](135-disk-queue-depth.md) The depth of the disk's queue
- [150](150-chunk-table.md) The chunk index as sorted runs
- [153](153-index-backpressure.md) Bounding the index's memtable, and the stalls of fsck
- [162](162-hot-chunks.md) Hot chunks
- [219](219-lost-chunks.md) Lost chunks and replica moves

## Garbage collection and fsck

- [002](002-references-and-gc.md) References and garbage collection
- [005](005-audit-and-rechunking.md) Online fsck and re-chunking
- [270](270-rechunking-shared-files.md) Re-chunking files that share chunks
- [154](154-counting-and-fsck-at-scale.md) Reference counting, restart and fsck at 2 billion chunks
- [216](216-gc-after-data-loss.md) GC after an accepted data loss

## Disks and space

- [111](111-full-pools-and-operator-gaps.md) Full pools, lost sole replicas and revocation
- [114](114-waiting-for-space.md) Full disks and exhausted pools
- [152](152-rocksdb-review.md) What the code assumes about RocksDB
- [213](213-missing-disks.md) Missing disks, and evidence for deletion
- [214](214-damaged-stores.md) Short scans, and rebuilding a damaged store
- [217](217-review-of-rebuilds.md) Review of rebuilds, quarantines and accepted losses

## Metadata, ownership and locks

- [003](003-metadata-operations.md) Metadata operations: one set of steps for three paths
- [007](007-reads-behind-a-blocked-owner.md) Reads behind an owner that answers but cannot commit
- [091](091-locks-and-ownership.md) File locks with one writer at a time
- [092](092-metadata-speed.md) Speed of small files and metadata
- [103](103-locks-across-a-restart.md) Locks across a restart
- [121](121-hot-directory.md) Many hosts publishing into one directory
- [122](122-metadata-rows.md) `rm -rf` and `ls -l`
- [123](123-publishing-without-a-prepare.md) The hot directory, second round
- [143](143-frames.md) Renaming a frame before its upload
- [146](146-tree-walks.md) Walking and removing a tree
- [168](168-repeated-listings.md) 1,000 hosts start one toolchain
- [181](181-appenders-take-turns.md) Appending hosts take turns
- [200](200-records-and-requests.md) Records beside unanswered requests
- [201](201-fewer-namespace-paths.md) Fewer paths for rename and unlink
- [202](202-departed-journals.md) Departed journals

## The host's journal and recovery

- [072](072-journal-format.md) The journal's format
- [080](080-omitting-confirmed-chunks.md) Omitting confirmed chunks from the journal
- [081](081-records-of-whole-writes.md) Records that hold whole writes
- [084](084-journal-salvage.md) Evicted, outdated and damaged journals
- [110](110-silent-peers-and-outdated-journals.md) Four faults that had been accepted
- [167](167-replay-spreading.md) Spreading the replays of a storm
- [207](207-refused-records.md) A refused record costs its file
- [208](208-salvage-in-a-running-mount.md) Salvage in a running mount, and exports that are right or marked

## The host's write and read paths

- [082](082-write-flow-control.md) Write flow control
- [083](083-push-batching.md) Push batching
- [085](085-read-path.md) The read path
- [102](102-read-speed.md) Read speed
- [107](107-mapped-writes-and-random-reads.md) Mapped writes, and random reads of large files
- [140](140-write-path-review.md) Review of the host's write path
- [142](142-request-latency.md) The latency of one writer
- [165](165-lag-control.md) Holding the lag under overload
- [209](209-partial-outages.md) Writers during a partial outage
- [210](210-fewer-write-heuristics.md) Two heuristics of fsync are removed, and three aborts
- [211](211-end-of-a-salvage.md) The end of a salvage, and names that an eviction discards

## FUSE and the kernel's caches

- [073](073-fuse-adapter.md) The FUSE adapter
- [074](074-killed-processes.md) Killed callers and killed mounts
- [075](075-fuse-polling.md) Polling, and the speed of one writer
- [090](090-host-caches.md) Close-to-open consistency with the kernel's caches on
- [093](093-host-review.md) Faults found by reading the host against the kernel
- [094](094-kernel-races.md) Races between two hosts and the kernel
- [100](100-kernel-file-size.md) Setting the kernel's file size
- [101](101-estale-retries.md) Making the kernel's one retry succeed
- [104](104-reads-during-truncation.md) Zeros that nobody wrote
- [105](105-appends-and-refused-writes.md) `RWF_APPEND`, and writes that are refused
- [106](106-fuse-hazards.md) Hazards of FUSE, and their tests
- [120](120-late-replies.md) Replies that the kernel applies late
- [144](144-discarded-permissions.md) Permission checks on discarded replies, and three smaller cache faults
- [145](145-reply-relay.md) Replying from the caller's processor
- [180](180-pages-and-sizes.md) One state machine for the kernel's pages and sizes
- [182](182-readers-of-a-padded-page.md) Waiting for the readers of a padded page
- [183](183-confirming-replies-under-a-held-lock.md) Confirming replies while an application holds the inode lock
- [184](184-killed-writes-without-a-request.md) Killed writes that send no request
- [240](240-filling-the-last-page.md) Filling the last page in place
- [241](241-bytes-of-failed-writes.md) The bytes of failed cached writes
- [242](242-blocking-growth.md) Blocking growth instead of waiting for threads (reverted)
- [243](243-fixes-kept-from-blocking-growth.md) The fixes that we kept from the blocking of growth
- [295](295-two-live-nodes.md) Two live nodes for one inode (not merged)
- [296](296-holes-in-the-wait-for-readers.md) Two holes in the wait for readers
- [245](245-writeback-errors.md) Reporting failed writebacks from the mount
- [246](246-truncating-opens.md) Truncating an open file only under the inode lock
- [247](247-deadlocks-of-own-calls.md) Two deadlocks of the mount's calls on its own nodes
- [185](185-names-without-proc.md) The kernel's names and attributes, without /proc
- [186](186-nodes-of-moved-directories.md) A second node for a moved directory
- [193](193-commit-points.md) A killed caller's request: cancelled or completed, never abandoned
- [253](253-exit-of-a-killed-mount.md) The exit of a killed mount

## Performance

- [004](004-baseline.md) The baseline
- [026](026-peer-comparison.md) Comparing with the peers
- [027](027-full-size-comparison.md) The comparison at five journal sizes
- [131](131-cost-per-byte.md) The hive's cost per byte
- [136](136-bulk-write-limits.md) What limits bulk writes
- [141](141-write-rooflines.md) Rooflines of the write rows
- [237](237-measurements-of-0.1.0.md) The measurements of 0.1.0, with their history

## Scale

- [006](006-scale-runs.md) What the scale runs showed
- [151](151-billions-of-chunks.md) Two billion chunks and 100 million files
- [161](161-host-density.md) A host in 48 MiB
- [163](163-storm-bystanders.md) Bystanders in a replay storm
- [164](164-large-pool-batches.md) Duplicates on 24 nodes

## Testing

- [023](023-power-loss-simulator.md) Power loss for real processes
- [052](052-local-cluster.md) The local cluster launcher
- [060](060-simulator-design.md) How the simulator runs production code
- [061](061-simulator-findings.md) What the simulator and the audit found
- [062](062-history-audit.md) A black-box audit on real mounts
- [063](063-ci-on-small-machines.md) CI on small machines
- [112](112-guarding-the-speed-work.md) What review and fresh seeds found in the speed work
- [170](170-independent-history-audit.md) An independent history audit
- [171](171-audit-findings.md) What the history audit found
- [172](172-audit-review.md) A second review of the audit
- [173](173-second-audit-findings.md) What the stricter audit found
- [190](190-kernel-model.md) A model of the kernel in the simulator
- [194](194-review-of-allowances.md) Review of the remaining allowances
- [226](226-emulated-machine.md) Testing on Debian's kernel, under systemd and autofs
- [227](227-build-time.md) Build time
- [228](228-verification-after-the-fault-fixes.md) Verification after the fault fixes
- [293](293-regression-tests-on-0.1.0.md) Running the regression tests on 0.1.0
- [248](248-installing-permissions.md) Installing permissions, and replies without a deadline
- [249](249-lock-holders-and-outdated-names.md) Lock holders and outdated names
- [285](285-kernel-link-counts.md) The kernel's link counts
- [286](286-marked-replies.md) Confirming a change without its lock, and following a new owner
- [289](289-exact-removals-and-links.md) Three wrong answers on names
- [290](290-overwritten-name-timeouts.md) A caller that keeps its own names uncached
- [252](252-calls-by-path-after-an-eviction.md) Calls by path after an eviction
- [256](256-three-failing-seeds.md) Three failing seeds
- [257](257-interrupted-exports.md) Interrupted exports
- [258](258-congested-leader-and-live-owner.md) A congested leader took a live owner for silent
- [259](259-evicted-owners-reads.md) An evicted owner read the next owner's version
- [280](280-rollback-of-a-direct-write.md) The kernel's rollback of a failed direct write
- [281](281-rounds-with-five-voters.md) Rounds of seeds and audits with five voters
- [297](297-verification-of-the-narrowed-gaps.md) Verification after the narrowed kernel gaps, five voters and zstd
- [276](276-readers-of-a-discarded-version.md) Readers of a discarded version

## Operation

- [236](236-health-and-metrics.md) What health means, advice that works, and request metrics
- [238](238-trying-the-manual.md) Trying the deployment guide and the runbook
- [277](277-planned-stops.md) Planned stops
