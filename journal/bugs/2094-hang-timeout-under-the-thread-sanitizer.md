# A test's hang timeout was too short for ThreadSanitizer (no bug)

`WorkspaceCoversALargeLevel0` writes 2.1 GiB. In a full run with ThreadSanitizer it took 69 s, over the 60 s after which the fixture assumes a hang. Repeated, it took 43 s, of which 26 s were system time.
The optimized build takes 3.4 s, against 4.7 s for release 0.4.0, so the store has not become slower.

The timeout is now 600 s with that sanitizer, and unchanged otherwise. It checks no promise. This change has had no second reader.
