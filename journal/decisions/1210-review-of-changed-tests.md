# Review of the tests that changed after 0.3.0

A second reader (a model), which wrote none of the changes, compared each changed or deleted test and checker with its version in 0.3.0.
The questions were whether the replacement is as strict, whether a deleted premise is gone, and whether a limit, timing, workload or seed had moved.

## Weaker, and restored

| Change | What it missed | Correction |
|---|---|---|
| The history audit's page check accepted the partly copied pages of an unaligned copy without a time limit. | A read could return such a page after the whole copy had to be visible. | They are valid only until a promise covers the copy. The planted violation `build_mixed_read_of_copy` was not detected before. |
| The expected failure for a stopped mount's outdated mode became a passing test with longer sleeps. | The new test checks only the bound of one second, and the defect remains. | `test_a_stopped_mount_leaves_no_outdated_mode` is back with its original timing, and still fails. |
| The test that kills a caller outside the mount's PID namespace was deleted. | Such a caller's `statfs` is still served, and now waits for the hive. | `test_outside_caller_that_waits_for_the_hive_can_be_killed`, which passes. |
| The archived pools no longer had their other disks' stamps checked. | A stamp that is raised before `upgrade finish`. | The assertion is back. |
| `fsck` exits 0 with `unsettled_chunks`. | The test of a removal after an accepted store loss relied on the exit status. | It requires 0 of them. |

## A loss that no test showed

The [narrower position guard](../bugs/1022-narrower-position-guard.md) changed no test, because none covered what it gave up. With asynchronous direct I/O, two
aligned `O_DIRECT` io_uring overwrites at the offset -1 both succeed, and the second replaces the first, as on ext4.
`test_aligned_direct_overwrite_at_the_position_is_not_overwritten` passes on 0.3.0, and was added as an expected failure.

## Weaker, and left

- A cached read through a descriptor that is passed out of the mount's PID namespace can still return zeros at the end of a growing file.
  The expected failure for that race went with the other tests of such callers. `docs/getting-started/mounting.md` states the limit.
- No system test now has a mount that cannot open its own inodes or trace its callers, because such a mount refuses to start.
  The fallbacks for a single failed open remain, and have only unit tests.
- The history audit copies only to descriptors that are open for reading and writing, so its unaligned copies no longer share chunks.

## As strict, or without a premise

- **Unaligned copies.** The register check accepts only a prefix that ends with a page of the source or the destination, and only until a promise
  covers the call. After a refusal by a live mount, it requires exactly the reported count. Aligned copies stay atomic. The random draws are the same.
- **[Prefixes of a direct copy](../bugs/1205-prefixes-of-a-direct-copy.md).** Each added value is a true prefix, under the same rule. That they explain the failed run is unconfirmed, since its records are gone.
- **Racks.** The test of two racks keeps its workload, and now requires the warning `too_few_racks`.
- **Callers outside the PID namespace.** The other deleted tests made calls that are now refused, and the refusal has tests. The simulator still runs 600 kernel
  seeds, reports a call of such a caller that succeeds, and allows fewer repetitions after `EINTR`.
- **`O_TRUNC` in the kernel model.** `OPEN` and then a `SETATTR` without a handle agree with `fuse_do_setattr` in Linux 6.12.
- **`unsettled_chunks`.** The simulator, the history audit and `assert_consistent` require 0.
- **Other expected failures that became tests of a documented result** end in an error, a local lock, an old path, a lost revocation or a slower copy. None loses data or returns a wrong byte.
- **The ignored warning `minority_answered` and the router's third address** only satisfy the new majority rule, which has its own tests.
- **`DeadHolderTest` and the first `statfs`** now require a wait instead of an error, as the former expected failures did. The error is still required once the loss is accepted.
- **CI** runs every target of 0.3.0 with the same seed counts, fuzzing time and mutation rule. The system tests have twice as many workers for each core.

The review read the mutations' new texts, but did not run them. It did not cover tests that are new since 0.3.0, except as replacements.

## Later changes

Another second reader (a model), which ran nothing, found the [restore test with a clean stop of host 1](../bugs/1206-restore-test-raced-a-journals-tail.md) as strict as before: the restore still undoes host 1's committed append, and host 0's power cut, its eviction, the later ownerships and the assertion are unchanged.
That test no longer has host 1 replay a committed record after the restore, but it never asserted that result, and `test_a_record_that_a_restored_hive_refuses_is_exported` checks the refusal of a record.
The changes to `tests/` from 86711af3 to fb69df9f add tests or tighten them, and relax no limit, timing, workload or seed; the package test completes `--ac` only because `--allow-minority` has made `--a` ambiguous.
