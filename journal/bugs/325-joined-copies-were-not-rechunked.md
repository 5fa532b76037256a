# Files joined with `copy_file_range` never deduplicated

**Found by** an independent tester (a model). A file assembled from 100 small ones shared almost no chunk with a sequentially written file of equal
content, even after `gc --wait`.

**Cause.** A clone asked for re-chunking only if it cut a chunk. But the start and the end of a file force boundaries, so whole
chunks are also wrong at another place.

**Fix.** A clone also asks for it if its two offsets differ, or if its destination is longer than its source. A plain `cp` has neither.

**Cost.** The metadata leader reads such ranges once. Files that were joined before this fix keep their chunks until they are rewritten.

`scale.py hot-references` then failed: it clones one chunk to other offsets, and `gc --wait` re-chunked those files before the count. It now keeps
them open for writing, which defers that. Its sizes and checks are unchanged.

**Test.** `test_joined_copies_end_as_the_chunks_of_a_sequential_write` in `test_copy_file_range.py`.
