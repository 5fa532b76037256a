# Two mutations depended on rare seeds

**Found by** our own CI runs: see [430](430-two-races-in-ci.md).

**Symptom.** Any change of a schedule could move the last detecting seed out of the 1,000 that CI searches.

**Fix.** `NameCoherenceLinksTest` detects `apply-link-count-during-removal`, and `RestoredStoreTest` detects
`remove-unverified-containers`. Both set up the state directly. `first_seed` is removed.

**Cost.** CI no longer shows that the simulator can find these two bugs.
