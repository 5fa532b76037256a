# A test's hang timeout was too short for ThreadSanitizer (no bug)

`WorkspaceCoversALargeLevel0` writes 2.1 GiB. In a full run with ThreadSanitizer it took 69 s, over the 60 s after which the fixture assumes a hang. Repeated, it took 43 s, of which 26 s were system time.
The optimized build takes 3.4 s, against 4.7 s for release 0.4.0, so the store has not become slower.

The timeout is now 600 s with that sanitizer, and unchanged otherwise. It checks no promise. This change has had no second reader.

Two history audits with that sanitizer reached pytest's timeout of 300 s, on a machine with a load of 160 and no reserved cores. One was examined, and was in its final reads. Neither logged a race.
Sanitized system tests now get 600 s. The audits' own limits are unchanged.
