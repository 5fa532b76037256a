# Aligned io_uring overwrites at the file position replaced each other

**Cause.** [1022](1022-narrower-position-guard.md) exempted aligned `O_DIRECT` overwrites from `PositionGuard`, because an entry of a registered file
could make an explicit offset look like the position. With asynchronous direct I/O, two such writes at the offset -1 then both succeeded, and the second replaced
the first. 0.3.0 refused the second.

**Fix.** Such a write is inspected again. Only the case that caused the false `ESPIPE` stays exempt: a queue has an entry with the write's
explicit offset, and each entry with the offset -1 is of a registered file.

**Cost.** As in 0.3.0, each such write takes about 20 µs for each descriptor of its process. That affects only descriptors that were opened while another host had the file.

**What remains.** A registered file that gets both kinds of entry for one offset, and aligned reads, which repeat bytes as on ext4. The `EINTR` of an opaque or
`O_DIRECT` write at an outdated size remains too: its request is equal to that of an append, and no new mechanism tells them apart.

**Test.** `test_aligned_direct_overwrite_at_the_position_is_not_overwritten`, which is no longer an expected failure.
