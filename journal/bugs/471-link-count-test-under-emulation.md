# A test of link counts got `EBUSY` under emulation

Found by a CI run: `test_file_that_gets_a_name_during_unlink_keeps_its_count` failed once on Linux 6.1.

## Cause

Its `unlink` and `link` wait for another host's open file, while that host makes four calls. After a second, `EBUSY` is the documented result. Those four calls end after 0.13 s natively,
as with 0.2.0. Under QEMU they took 0.35 to 0.58 s in 12 runs, and the waiting calls up to 1.04 s. The CI run was on a busy machine. We saw the failure again only with an added delay of 1.3 s.

## Fix

The test repeats a call once after `EBUSY`, and only if its own four calls have kept the file open for over half a second. Its assertion is unchanged.
Our first version repeated without a limit. A second reader (a model) pointed out that a real stall would then pass.

`test_lookup_by_another_caller_without_a_thread_id_leaves_a_moved_directory_usable` later failed with the same error, at a load of about 280. In that case it now runs once more on a new cluster, where no error is accepted.
