# After `host forget` with a fast clock elsewhere, the name stays refused (open)

**Found by** a reviewing tester (a model), as a regression of journal 971. With a leader's clock that was 20 hours fast, or a credential that was issued a year ahead, each new credential
for the name was refused until that time, also after the clocks had been corrected. The command advised to correct the clock.

**Cause.** The revocation takes the latest of three times, and nothing lowers it.

**Why it is open.** A bound would leave the credential valid, which is worse. A fix would issue new credentials with a time after the name's revocation; we have not tried that.
The command now advises to wait or to use another name.

**Test.** `test_a_forgotten_name_is_usable_after_a_credential_from_the_future` is expected to fail.
