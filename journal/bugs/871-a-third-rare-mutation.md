# A third mutation depended on rare seeds

**Found by** our CI. After unrelated changes, none of 1,000 seeds detected `show-incomplete-entry`, nor did 400 of the kind `journal-faults`. We did not establish which change moved the detecting seed.

**Fix.** As in [520](520-mutations-that-few-seeds-showed.md), an existing unit test now has to detect it: `AnIncompleteFrameIsHiddenAndReservedUntilItsHostReturns`.

**Cost.** CI no longer shows that the simulator can find this bug.
