# The rollback of a hidden caller's write from an invalid address

[280](../decisions/280-rollback-of-a-direct-write.md) left this case open, and an independent tester (a model) reproduced it. A caller that `/proc` does not
show set `O_DIRECT` with `F_SETFL`, and its first write failed with `EFAULT`. The mount had seen neither the flag nor a request, took
the kernel's rollback for an `ftruncate`, and removed another host's synced append.

The rule of [300](300-refused-ring-write-truncated-a-file.md) needs no evidence about the handle, so it covers this case, at the cost
that is listed there. `test_direct_write_from_an_invalid_address_keeps_the_data_of_another_host[container-fcntl]` had avoided the loss with an earlier
successful write. It no longer makes that write.
