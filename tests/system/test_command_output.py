"""Commands whose output cannot be written."""

import os
import subprocess

import pytest

from harness.commands import HIVEFS, run_hivefs
from harness.files import MIB, generate_bytes, write_file


def test_long_report_fails_without_a_crash(cluster):
    path = cluster.get_mount(0) / "file"
    write_file(path, generate_bytes(8 * MIB))
    cluster.drain(0)
    command = [HIVEFS, "info", path, "--json", "--config", cluster.admin_config]
    read_end, write_end = os.pipe()
    os.close(read_end)
    with open(write_end, "w") as closed_pipe, open("/dev/full", "w") as full_device:
        results = [
            subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True, timeout=60)
            for output in (closed_pipe, full_device)
        ]
    assert [(result.returncode, result.stderr) for result in results] == [
        (1, ""),
        (1, "hivefs: cannot write the output: No space left on device\n"),
    ]


@pytest.mark.parametrize("command", [("mirror", "status"), ("credential", "renew", "host.pem")])
def test_config_option_takes_precedence_over_the_variable(command, tmp_path, monkeypatch):
    monkeypatch.setenv("HIVEFS_CONFIG", str(tmp_path / "variable.toml"))
    assert "variable.toml" in run_hivefs(*command, check=False).stderr
    result = run_hivefs(*command, "--config", tmp_path / "option.toml", check=False)
    assert "option.toml" in result.stderr
