"""mkdir of a remotely moved directory returns EEXIST, also beside unrelated local renames."""

import collections
import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

FAILED_MOVE = pytest.mark.xfail(reason="the kernel's move needs the rename mutex", strict=False)


@pytest.mark.parametrize("target_state", ["cached", pytest.param("uncached", marks=FAILED_MOVE)])
def test_mkdir_of_a_moved_directory_returns_eexist(mounts, target_state):
    local, remote = mounts
    for name in ["source", "target", "a", "b"]:
        (local / name).mkdir()
    (local / "a/file").touch()
    is_finished = threading.Event()

    def rename_file():
        while not is_finished.is_set():
            os.rename(local / "a/file", local / "b/file")
            os.rename(local / "b/file", local / "a/file")

    error_counts = collections.Counter()
    with ThreadPoolExecutor(1) as executor:
        renames = executor.submit(rename_file)
        try:
            for index in range(20):
                (local / f"source/{index}").mkdir()
                descriptor = os.open(local / f"source/{index}", os.O_RDONLY)
                if target_state == "cached":
                    (local / f"target/{index}").mkdir()
                os.rename(remote / f"source/{index}", remote / f"target/{index}")
                with pytest.raises(OSError) as error, ThreadPoolExecutor(1) as new_thread:
                    new_thread.submit(os.mkdir, local / f"target/{index}").result()
                error_counts[errno.errorcode[error.value.errno]] += 1
                os.close(descriptor)
        finally:
            is_finished.set()
        renames.result()
    assert dict(error_counts) == {"EEXIST": 20}
