"""Open bugs of copy_file_range."""

import pytest

from harness.signalled_copies import count_misreported_copies


@pytest.mark.xfail(reason="a signal can end the kernel's repetition of a small copy", strict=False)
def test_an_interrupted_small_copy_reports_what_it_has_copied(mounts):
    assert count_misreported_copies(mounts[0], 500_000) == 0
