"""Small runs of the replay storm and overload benchmarks, which verify all data and run fsck."""

import json
import random
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import HIVEFS, REPOSITORY, run_command


def run_benchmark(name, directory, *flags):
    script = REPOSITORY / "bench" / name
    return json.loads(run_command(sys.executable, script, "--directory", directory, *flags).stdout)


@pytest.mark.large
@pytest.mark.parametrize("fault_flags", [[], ["--faults"]], ids=["plain", "faults"])
def test_a_replay_storm_loses_nothing_and_uploads_only_missing_bytes(tmp_path, fault_flags):
    flags = ["--nodes=3", "--hosts=8", "--bystanders=2", "--journal-mib=8", *fault_flags]
    report = run_benchmark("replay_storm.py", tmp_path, *flags)
    assert report["replay_seconds"]["count"] == 8
    # Uploading either duplicate quarter from every host would give over 1.4.
    assert 0.5 < report["uploaded_over_missing"] < 1.4


def test_every_host_of_an_overloaded_hive_makes_progress(tmp_path):
    flags = ["--hosts=4", "--seconds=1", "--journal-size=32MiB", "--load-factors", "2"]
    assert run_benchmark("overload.py", tmp_path, *flags)["2x"]["min_over_mean_host_share"] > 0


def test_every_file_of_a_hot_directory_is_read_and_listed(tmp_path):
    flags = ["--nodes=3", "--hosts=8", "--mounts=4", "--warmup-seconds=0", "--seconds=0.5"]
    report = run_benchmark("hot_directory.py", tmp_path, *flags)
    assert report["chunk_count"] == report["verify"]["file_count"] >= 16


@pytest.mark.parametrize("scenario", ["density", "hot-file", "hot-duplicates", "hot-references"])
def test_a_scale_scenario_verifies_its_data_and_ends_consistent(tmp_path, scenario):
    flags = ["--nodes=3", "--hosts=8", "--size=2MiB", "--references=80000"]
    flags += ["--image-mib=1", "--idle-seconds=1"]
    report = run_benchmark("scale.py", tmp_path, scenario, *flags)
    assert (report["chunk_count"] == 0) == (scenario == "hot-references")


@pytest.mark.large
def test_the_scenarios_for_separate_machines_verify_their_data(tmp_path):
    command = [sys.executable, REPOSITORY / "bench/multi_machine.py"]
    host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
    flags = [f"--listen-host={host}", "--hosts=9", "--journal-size=8MiB"]
    pool = tmp_path / "pool"
    run_command(*command, pool, "configure", *flags, *(f"{host}:{17400 + n}" for n in range(3)))
    directories = [shutil.copytree(pool, tmp_path / f"machine-{index}") for index in range(3)]

    def run_scenario(scenario, *flags):
        def run_machine(index):
            arguments = [directories[index], scenario, "--machines=3", "--mounts=2"]
            return run_command(*command, *arguments, f"--index={index}", *flags).stdout

        with ThreadPoolExecutor(3) as executor:
            return json.loads(list(executor.map(run_machine, range(3)))[0])

    try:
        run_command(HIVEFS, "cluster", "start", pool, "node-*")
        storm = run_scenario("storm", "--run=1", "--journal-mib=8")
        flags = ["--seconds=1", "--setup-seconds=1", "--", "--size=4MiB", "--file-size=4MiB"]
        write = run_scenario("write", "--run=2", *flags)
    finally:
        run_command(HIVEFS, "cluster", "down", pool)
    assert storm["replay_seconds"]["count"] == 4
    assert write["logical_gb"] == pytest.approx(6 * 4 * 2**20 / 1e9, abs=0.01)
    assert write["settled_seconds"] > write["seconds"]


@pytest.mark.parametrize(
    "flags",
    [
        ["chunks", "--count=200000", "--sample=10000"],
        ["files", "--count=3000", "--sample=300", "--directory-items=100", "--churn-rounds=1"],
    ],
    ids=lambda flags: flags[0],
)
def test_a_pool_of_tiny_items_verifies_its_data_and_ends_consistent(tmp_path, flags):
    flags = [*flags, "--sizes=1", "--node-memory=64MiB", "--churn-seconds=0.01"]
    script = REPOSITORY / "bench/large_pool.py"
    output = run_command(sys.executable, script, "--directory", tmp_path, *flags).stdout
    reports = {report["step"]: report for report in map(json.loads, output.splitlines())}
    assert reports["fsck --deep"]["chunks"] >= 3000
