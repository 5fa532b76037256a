# Another host's `touch` gave a running program `SIGBUS`

**Found by** an independent tester (a model). A host changes a program and starts it at once. After another host's `touch`, `/proc/PID/exe` gives `ESTALE`, and a fault that needs an uncached page of the file map gives `SIGBUS`.

The same tester then showed that another host's `chmod` discarded the stores to a mapping under an exclusive lock, with `ESTALE` from `msync`. The first fix had covered only files with no writable descriptor.

**Cause.** A host does not learn the content version that its own commits produce. It recognized its own bytes by the change time, which the `touch` had changed.

**Fix.** Before it releases a file that is open, other than to an appender, the host asks for the committed version. That is exact, since it still owns the file. Returning the log index from the release would not be: a repeated request can follow another host's truncation.
If the query takes over 3 s, the release continues, and the old comparison applies.

**Cost.** One request in such a release.

**Test.** `test_a_new_program_outlasts_a_remote_touch`, `test_a_remote_chmod_keeps_mapped_stores_after_a_local_write`.
