# The simulator accepted any report of another journal

**Found by** a reviewing tester (a model) of [713](713-drain-ignored-a-later-journal.md). After one journal fault, `DrainHost` acknowledged each "another journal" error of that host.

**Fix.** That error is now a violation unless the host has had a new cause since its last successful drain, or since the acknowledgement that preceded this drain.

**What it then found.** In seed 82043 of `journal-faults`, a drain succeeded, and failed after a remount. The `mkdir` of a crashed mount had committed 60 ms after
the registration of the host's other journal, which therefore did not watch it. A registration now also starts the watch for a journal that owns nothing, but has not departed.

**What remains.** A drain before such a request commits ends the watch, and the next mount then reports that journal. The success was right, since the crashed mount never got the reply.

**Cost.** Beside such a journal, a drain within a minute of the mount needs every metadata shard.
