# Cipher calls for each TLS record

## Problem

Journal 131 divided each record into pieces of 1,536 bytes, to prefetch between them. ipsec-mb 1.3 writes a global error code
in every call, and six threads that contended for it had needed 0.33 s/GB instead of 0.11. A small message also took a
call for its header, for each segment and for the content type.

## Measurements

CPU s/GB for 16 KiB records whose plaintext is not in the cache, on a busy Intel Xeon with VAES. Medians of three runs.

| Variant | Encrypt, 1 thread | 4 threads | Decrypt, 1 thread | 4 threads |
|---|---|---|---|---|
| Pieces of 1,536 bytes | 0.101 | 0.127 | 0.110 | 0.133 |
| Pieces of 6,144 bytes | 0.130 | 0.148 | 0.127 | 0.149 |
| One call | 0.152 | 0.135 | 0.128 | 0.111 |
| One call on a copy | 0.168 | 0.187 | 0.193 | 0.200 |
| One call, after prefetching the next record | 0.157 | 0.168 | 0.133 | 0.161 |
| **One call, after prefetching 512 bytes of each next page** | 0.149 | 0.138 | 0.110 | 0.127 |

## Decision

One call. It is no faster with four threads, and encrypts more slowly with one. But its cost does not grow with the number of threads, and
a node at the target load runs eight. No gain was visible in the nodes' profile, where the cipher stayed at about 6.5% with 768 shards.

Segments of up to 2 KiB are gathered first, so a small message is encrypted in one piece. A record with a large segment still takes a
second piece for its content type, because the alternative is the copy of the fourth row.
