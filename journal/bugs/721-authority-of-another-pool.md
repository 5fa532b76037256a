# Another pool's authority issued credentials

**Found by** an independent tester (a model). `credential renew` exited with 0 and replaced a valid credential with an unusable one.

**Cause.** Nothing compared `authority.pem` with the pool. `credential issue`, `host add` and `node add` shared the mistake.

**Fix.** `ReadAuthority` compares it with the admin credential. If that is missing or expired, nothing is compared, so that `credential issue` can replace it.

**Test.** `test_no_command_issues_a_credential_with_a_foreign_authority`.
