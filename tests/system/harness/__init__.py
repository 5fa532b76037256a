"""Runs real hivefs clusters for the system tests. The fixtures are in conftest.py."""

import pytest

pytest.register_assert_rewrite("harness.cluster", "harness.commands", "harness.files")
