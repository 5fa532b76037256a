# Another pool's credentials were accepted

Found by an independent tester (a model).

## Symptom

A running node loaded another pool's `node.pem`, and then served that pool's administrator. `credential revoke-older` took another pool's
files, whose issue times revoked this pool's only valid credentials. `renew` overwrote such a file.

## Cause

A credential carries its authority's certificate, and was checked only against that.

## Fix

Once a handshake with another process has succeeded, a process ignores a file with another authority. Keeping the first file's authority was wrong, as a tester
of the fix showed: a node that had started with a foreign file then ignored the right one. Counting its connections to itself was wrong for the same reason. The two commands compare every file with
the administrator's credential before they change anything.

A node that was *started* with a foreign credential served the other pool too. It now records its authority in its state directory, and refuses
to start with another. It writes that record only once the control leader has answered, so that a wrong first file does not exclude the right one. A pool
of one node answers itself; there the message names the record to remove. A tester (a model) showed that the first version recorded the wrong file's
authority once the right file had brought an answer, and that a read error of the record stopped the start.

Two neighbouring defects are fixed too. `host add ..` told the operator to copy the directory with `authority.pem` to the host. `node add` without the
authority added a node that could get no credential.

## Test

All cases of `test_foreign_credentials.py` fail on 0.2.0.
