# 2083: An expected failure covers one statement

No `xfail` mark was strict, and only three named an exception. So a broken setup counted as the known issue. One of the 40 cases did fail that way: `test_restore_of_all_machines_repeats_no_node_id`
restored only a part of the pool directory, and its second `node add` was refused before any id was compared.

`expect_known_issue` now wraps the statement that shows the issue, with its exception and often its message. If that statement succeeds, the test fails, unless it depends on timing and says `is_race`.
A strict mark with `raises` would not do, because a failed command of the setup raises `AssertionError` too.
