"""The evidence of a failed test, which outlasts the test's directory."""

import re
import shutil
import time

from harness.commands import REPOSITORY

RECORD_DIRECTORY = REPOSITORY / "build/failures"
RECORD_PATTERNS = ("*/logs", "*/config", "history")


def save_failure_record(test_directory, test_id):
    """Copies the logs, the configurations and the audit's history, but no chunk or journal."""
    name = re.sub(r"[^\w.-]+", "_", test_id.rpartition("/")[2])[:150]
    destination = RECORD_DIRECTORY / f"{name}-{time.time_ns()}"
    for pattern in RECORD_PATTERNS:
        for source in filter(lambda path: path.is_dir(), test_directory.glob(pattern)):
            target = destination / source.relative_to(test_directory)
            shutil.copytree(source, target, symlinks=True, ignore=shutil.ignore_patterns("*.pem"))
    print(f"The logs and the history of {test_id} are in {destination}")
