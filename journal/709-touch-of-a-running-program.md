# Another host's `touch` gave a running program `SIGBUS`

**Found by** an independent tester (a model). A host changes a program and starts it at once. After another host's `touch`, `/proc/PID/exe` gives `ESTALE`, and a fault that needs an uncached page of the file map gives `SIGBUS`.

**Cause.** A host does not learn the content version that its own commits produce. It recognized its own bytes by the change time, which the `touch` had changed.

**Fix.** Before it releases a file that is open only for reading, the host asks for the committed version. That is exact, since it still owns the file. Returning the log index from the release would not be: a repeated request can follow another host's truncation.
If the query takes over 3 s, the release continues, and the old comparison applies.

**Cost.** One request in such a release.

**Test.** `test_a_new_program_outlasts_a_remote_touch`.
