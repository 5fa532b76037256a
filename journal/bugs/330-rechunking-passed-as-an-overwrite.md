# Re-chunking and a `touch` passed as an overwrite

**Found by** an independent tester (a model). A running program of 200 MiB got `SIGBUS` after the hive had re-chunked it and another host had touched it.

**Cause.** Re-chunking raises `content_version`. A host told that from a write only by the unchanged times and owner. After the `touch` it
took the file for overwritten, so the program kept a version whose map no longer existed. The same guess could discard stores to a mapping.

**Fix.** Re-chunking records the version at which the bytes last changed, in `Inode::bytes_version`, and hosts compare that.

An invalidation at each re-chunking would miss a host whose lease has expired. Comparing only the owner's generation fails because `touch` opens the file for writing.

**Cost.** An `Extension` in `Inode`, and one in `RechunkCommand`, so that the entries of 0.2.0 keep their effect.

**Test.** `test_rechunked_programs.py`. Its first version passed without the fix: its writes shared one batch, which needed no re-chunking.
