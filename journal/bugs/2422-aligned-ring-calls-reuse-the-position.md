# Aligned io_uring calls at the offset -1 repeated or overwrote bytes

**Found by** an independent reader (a model) of the promises. With asynchronous direct I/O, a second page-aligned `O_DIRECT` read at the offset -1 returned the first one's bytes again. A second such write to a registered file replaced the
first, if the queue also had an entry with that explicit offset. Release 0.3.0 refused both with `ESPIPE`.

**Cause.** [1022](1022-narrower-position-guard.md) and [1363](1363-aligned-overwrites-at-the-position.md) exempted these calls from `PositionGuard`, to avoid a false `ESPIPE` and the cost of an inspection.

**Fix.** The exemption is removed. We considered telling registered files apart through the ring's `fdinfo`. That needs a lock that the waiting submitter can hold, and a slot can be registered again while its request is in progress.

**Cost.** Both costs of 0.3.0 return, for a direct descriptor with `O_DIRECT`, such as one that was opened for writing while another host had the file. Each aligned asynchronous read takes about 20 µs for each descriptor of its process
(the figure of 1022). An aligned call whose explicit offset equals the position can get `ESPIPE` if a queue has an entry with the offset -1 for any registered file. So
`test_aligned_direct_overwrite_works_beside_a_registered_write_of_equal_size` is now an expected failure with asynchronous direct I/O.

**Tests.** `test_aligned_direct_read_at_the_position_repeats_no_bytes` and `test_aligned_direct_overwrite_of_a_registered_file_is_not_overwritten`.
