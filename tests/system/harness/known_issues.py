"""Expected failures, each limited to the statement that shows its known issue."""

import contextlib
import re

import pytest


@contextlib.contextmanager
def expect_known_issue(reason, raises=AssertionError, match="", is_race=False, applies=True):
    """Ends the test as xfailed if the block raises `raises` with a message that has `match`.

    Any other exception fails the test. So does a block that succeeds, unless the issue `is_race`.
    Without `applies`, the block is an ordinary part of the test.
    """
    try:
        yield
    except raises as error:
        if applies and re.search(match, str(error)):
            pytest.xfail(reason)
        raise
    if applies and not is_race:
        pytest.fail(f"the known issue no longer shows, so remove it: {reason}")
