# An expired credential kept its open connections

Found in the documents by a reviewer (a model).

## Cause

Only the handshake checked a certificate's validity, and connections last as long as their processes.

## Fix

Each read of a TLS stream compares the clock with the peer's expiry, and ends the connection after it. A peer that has a renewed file connects
again by itself. `Identity` would have been the natural home for the time, but log entries store that type.

The cost is that a process whose credential was not renewed stops at its expiry, instead of at its next connection.

A newly started host still trusts the node that gives it its first map, even a revoked one. It has no other source of revocations, and the
only exact rule, a majority of its configured nodes, would end the promise that one address suffices.

## Test

`TlsTest.OpenConnectionEndsWhenThePeersCredentialExpires`.
