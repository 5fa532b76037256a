# One HTTP client kept a mount alive, or took its memory

**Found by** an independent tester (a model). A header of one byte a second kept an unmounted process and its journal lock. A chunked body of 600 MiB took 1.1 GiB, and a `Range` header of 8 KB gave a reply of 83 MB.

**Cause.** cpp-httplib limits only each `recv`. It has no limit for a header line or a chunked body.

**Fix.** The server receives the header itself, and gives the library nothing else. It ignores ranges. A stop ends each transfer.

**Cost.** A header has 32 KiB and 3 s, and a reply 10 s. A client that keeps opening slow connections still delays the others.

**Tests.** `test_http_limits.py`.
