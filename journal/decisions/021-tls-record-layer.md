# TLS: OpenSSL's handshake, our record layer

## Problem

A new byte crosses TLS three times (host to leader, leader to two followers), so it is encrypted or
decrypted six times. OpenSSL 3.0 has no VAES code for AES-GCM and reaches 3.3 GB/s a core: 1.8 CPU
seconds per new GB for the cipher alone.

## Options

| Option | Verdict |
|---|---|
| `SSL_read` and `SSL_write` | The slow cipher, and a copy in each direction. Not built. |
| Kernel TLS | The test kernel has no `tls` module. |
| An OpenSSL provider around ipsec-mb | Keeps OpenSSL's record layer, and its copies and per-connection state. Not built. |
| Export the traffic secrets and protect records ourselves, as kernel TLS does | Chosen: about 150 lines. |

A record is encrypted from the message's segments straight into the socket buffer, and decrypted
straight into the message's final buffer. The OpenSSL connection object is freed after the handshake,
and an idle connection holds no socket buffer.

The risk is a mistake in cryptographic code of our own. It is limited to nonce construction, key
derivation and framing, and the first two cannot be wrong while `InteroperatesWithTheOpenSslRecordLayer`
passes. Record parsing is fuzzed.

## Measurements

`build/transport_benchmark`: CPU time of both sides, loopback TCP included, three alternating runs on
a 32-core virtual machine with a load average of 15.

| 1 MiB messages | CPU s/GB |
|---|---|
| Our record layer, OpenSSL's AES-GCM | 1.83, 1.83, 1.70 |
| Our record layer, ipsec-mb's AES-GCM | 1.16, 1.04, 1.10 |

The cipher is then 29% of the profile, and wakeups about 20%.

A wrong guess: that the incremental interface and the 5-byte misalignment of records slow the cipher.
On 16 KiB records, in the quieter of two runs:

| GB/s | Source in cache | Source in memory |
|---|---|---|
| One call, aligned | 20.0 | 10.1 |
| Incremental, misaligned (chosen) | 19.2 | 10.1 |
| Copy, then encrypt in place | 15.0 | 9.0 |
| Incremental, with the next record prefetched | 18.2 | 6.4 |

## Handshakes

A new connection cost 10 ms of CPU, which is four CPU minutes for 1,000 hosts and 24 nodes. The first
guess was the P-256 certificates; Ed25519 still took 7 to 11 ms. A profile with call graphs showed 58%
in the key exchange: the machine's OpenSSL configuration lists P-384 first, for which 3.0 has only
generic big-number code. hivefs now states its own preference.

| Key exchange, certificates | CPU ms per connection, both sides |
|---|---|
| P-384, P-256 | 10.4, 10.1, 10.4 |
| X25519, P-256 (chosen) | 3.7, 2.4, 3.5 |
| X25519, Ed25519 | 3.1, 3.1, 3.9 |
