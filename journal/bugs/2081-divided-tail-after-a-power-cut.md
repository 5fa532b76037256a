# Equal files kept different last chunks after a power cut

**Found by** `test_space_returns_after_duplicates_were_written_between_power_cuts`, once in over 60 runs: `distinct_bytes` was 23,623 too high after `gc --wait`. No data was at risk.

**Wrong guesses.** Garbage that outlasted `gc --wait`; a provisional chunk in the middle of a file; requests out of order. An independent tester's pauses between the writes did not show it in 70 rounds.

**Cause.** 23,623 is the size of the last chunk of the test's first content, so the file's tail was stored twice. Each sync or pause stores the bytes since the previous one as a provisional chunk, and a
record at the file's release joins them. That record follows the return of `close`. If the host fails before it, the pieces stay, and nothing had flagged them for the hive's re-chunking.
The test has one `write` of 6 MiB, but the kernel divides it, and the last request of an unaligned buffer has only a few bytes. That a stall of 50 ms preceded this request is inferred; syncs in the same place give the same 23,623 bytes.

**Fix.** A record that adds a second provisional chunk to a tail is flagged for re-chunking. The host still joins the tail, so the hive normally finds nothing to rewrite.

| Option | Why not |
|---|---|
| Join the tail in `close` | A file that is open at the failure keeps its pieces. |
| The next mount flags the end of each file that it inherits | Such a record would also expose an unfinished append. |
| The hive clears the flag when a later record covers the range | It changes the effect of a log entry. |

**Cost.** The hive reads such ranges once in the background, as it does for every file that is reopened for appending. For a log of small synced writes, that is the whole file.

**Test.** `test_a_tail_that_a_power_cut_leaves_in_pieces_is_deduplicated` fails without the fix.
