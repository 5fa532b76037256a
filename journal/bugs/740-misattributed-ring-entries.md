# `PositionGuard` attributed requests to the wrong io_uring entries (partly open)

**Found by** a reviewing tester (a model), in the fix of [641](641-outdated-file-position.md). Each case needs a direct descriptor.

| Symptom | Cause | Fix |
|---|---|---|
| Of a record at -1, a header at 0 and a record at -1, the last overwrote the first. | The header's offset equalled the position of a second descriptor, and replaced the handle's only outdated position. | The handle has a set of them. Each stays while a descriptor of the caller may have it. |
| A repeated write with an explicit offset got `ESPIPE`, a regression. | Any old entry with the offset -1 took precedence, also a read, or a write to another registered file. | An entry must match the request's direction and its own descriptor's position. The size selects among several. |
| After `ESPIPE`, the same write at the correct explicit offset got it too. We found this regression in the code. | It passed for a further request of the refused call. | That call ends at the size of its entry. |

**Cost of 641.** The tester measured the mount's CPU time for each 4 KiB request of fio, on a busy machine. It rose from 36 to 173 µs with `psync`, from 22 to 354 µs with `libaio`,
and from 20 to 532 µs with io_uring. With `libaio` and 1,000 other descriptors, it rose from 28 µs to 21 ms. We did not reduce it: a cached list of descriptors would miss a new ring or a `dup`, which send no request.

**What remains.** Only a ring's fdinfo names its registered files. It has no positions, and needs a lock that a waiting submitter holds. These tests are expected to fail:

- `test_registered_file_beside_another_descriptor_overwrites_nothing`: if the registered descriptor is closed and another of the file is open, the guard sees only the other's position.
- `test_explicit_offset_works_beside_a_registered_write_of_equal_size`: both entries match, and the guard prefers `ESPIPE` to an overwrite.
- `test_unrelated_descriptors_do_not_slow_ring_writes`.

**Tests.** Each case of `test_header_write_keeps_the_position_outdated`, `test_earlier_ring_entry_does_not_refuse_an_explicit_offset` and
`test_refused_ring_write_can_be_repeated_with_an_explicit_offset` fails without the fix.
