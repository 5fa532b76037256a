# `host forget` revokes by generation

**Problem.** A revocation was a time, and a certificate's serial number was its issuer's clock. `forget` missed a credential from a machine whose clock was ahead.
When it did see such a time, the name was unusable until then.

| Option | Result |
|---|---|
| A certificate extension, and a second table in the map | Rejected. Hosts of 0.3.0 drop the table, the relay's `Identity` and the nodes' revocation files would each need a new field, and every merge of revocations would exist twice. |
| Generations in the unused half of the serial number | Chosen. A clock cannot reach 2^63 ns, so that half is free: 2^20 generations of 2^43 ms. The first value of a generation is an ordinary revocation time. |

So nothing that stores, merges or enforces revocations changed, and stored times stay in force. The control leader starts a generation only from node level 1 on:
a leader of 0.3.0 would answer a later `forget` with its clock, which revokes nothing of generation 1.

**Issuing needs the generation.** Asking the pool in every `host add` would delay it while the pool is down, where it must work. So `forget` saves the value in the
pool directory, and `host readmit` fetches it for another directory. A credential from a directory that lacks it is refused, with an error that names the command.
A generation is only ever learned from the pool, so no credential is ahead of the next `forget`.

**The same kind.** `revoke-older` missed the very credential that had been renewed, if that came from a fast clock. A renewal now always follows the file that it replaces.

**What remains.** `revoke-older` orders separately issued credentials of one generation by their clocks.

**Tests.** `test_host_administration.py`, whose two expected failures are now ordinary tests, and `CredentialGenerationTest`.
