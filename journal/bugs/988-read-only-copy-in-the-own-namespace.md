# A read-only copy in the mount's own namespace was writable after a crash

**Found by** a reviewing tester (a model). A chroot had a recursive bind of the mount's shared parent, with the copy remounted as `ro`. After a crash and a new mount on Linux 6.5 or later, it accepted writes.

**Cause.** The new mount propagates to that copy without its flags, and the search for restricted copies ([802](802-flags-in-other-namespaces.md)) skipped the mount's own namespace.

**Fix** (the tester's). The search includes it. The original has no additional restrictions, and a plain bind mount gets no successor, so neither changes.

**Cost.** A covered read-only copy in the own namespace now has the effects of [941](941-covered-copy-stopped-propagation.md) too.

**Test.** `test_a_copy_in_the_own_namespace_stays_read_only` fails without the fix.
