"""Subprocesses and polling, always with a timeout."""

import os
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
HIVEFS = Path(os.environ.get("HIVEFS_PROGRAM", REPOSITORY / "build/hivefs")).resolve()


def run_command(*arguments, check=True, timeout=240, **options):
    """Returns the CompletedProcess, with text output. With `check`, requires exit code 0."""
    command = [item if isinstance(item, bytes) else str(item) for item in arguments]
    if "input" not in options:
        options.setdefault("stdin", subprocess.DEVNULL)
    result = subprocess.run(
        command, capture_output=True, errors="backslashreplace", timeout=timeout, **options
    )
    if check and result.returncode != 0:
        raise AssertionError(
            f"{command} exited with code {result.returncode}:\n"
            f"{result.stdout[-4000:]}{result.stderr[-4000:]}"
        )
    return result


def run_hivefs(*arguments, **options):
    return run_command(HIVEFS, *arguments, **options)


def wait_until(condition, timeout=30, description=None, interval=0.05):
    """Polls `condition`, and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"not true after {timeout} s: {description or condition}")
        time.sleep(interval)
    return result
