# A mounted host does not release an ownership that a restore has brought back (open)

**Found by** the author of [761](761-counters-follow-the-clock.md) (a model), in a draft of its test. Another host's write got `EBUSY` after 30 s.

**Cause,** from the code. The backup precedes the release. The host answers each recall with "released", and sends nothing.

**Not attempted.** The runbook asks for a remount after a restore.

**Test.** `test_a_mounted_host_releases_an_ownership_of_the_backup`, expected to fail.
