# `gc --wait` took minutes beside a link of 200 ms

**Found by** an independent tester (a model), in 3 of 3 runs with 24 MiB.

**Cause.** A slow node halves its repair batch after each that takes 200 ms. With a longer round trip it repaired 128 KiB in each.

**Fix.** A slow node sends a small request beside each fetch, and the limit applies to the time beyond that request's round trip.
On a link with little bandwidth the batches stay small.

**Test.** `test_gc_ends_beside_a_link_of_200_milliseconds`.
