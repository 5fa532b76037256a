# `logical_bytes` wrapped

An independent tester (a model) created sixteen sparse files of the largest size, and `status` reported 0 logical bytes.

The stored sum must stay exact, so that it recovers when files shrink. Under rule version 3 a shard counts its overflows,
and the reported sum saturates at 2^64 - 1. An overflow from before the upgrade stays uncounted.

Test: `LogicalBytesSaturateAndRecover`.
