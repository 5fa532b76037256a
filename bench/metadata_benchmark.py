#!/usr/bin/env python3
"""Times metadata workloads through two mount points of one filesystem, and prints JSON.

The first mount unpacks a real header tree, lists it, compiles against it and removes it. The second
reads, lists and searches copies that it has never seen. Every result is verified. Pass one local
directory twice for the local figures.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

INCLUDE_DIRECTORY_COUNT = 16
HEADERS_PER_DIRECTORY = 40
# Longer than any write-back delay or cache timeout of the filesystems compared.
SETTLE_SECONDS = 3

Report = dict[str, float]


@dataclass
class Benchmark:
    writer_directory: Path
    reader_directory: Path
    archive: Path
    contents: dict[str, bytes]
    compile_count: int

    def unpack_tree(self, name: str) -> float:
        """Returns the seconds until the last file is durable."""
        directory = self.writer_directory / name
        start_time = time.perf_counter()
        directory.mkdir()
        run_command("tar", "-xf", self.archive, "-C", directory)
        run_command("sync", "-f", directory)
        seconds = time.perf_counter() - start_time
        time.sleep(SETTLE_SECONDS)
        return seconds

    def read_tree(self, name: str) -> float:
        """Compares every file on the second mount, and returns the seconds taken."""
        start_time = time.perf_counter()
        for path, expected in self.contents.items():
            with open(f"{self.reader_directory}/{name}/{path}", "rb", buffering=0) as file:
                require(file.read() == expected, f"{path} differs on the second mount")
        return time.perf_counter() - start_time

    def get_file_rate(self, seconds: float) -> float:
        return round(len(self.contents) / seconds)


def require(condition: bool, message: str) -> None:
    if not condition:
        raise SystemExit(f"verification failed: {message}")


def run_command(*arguments: str | Path) -> tuple[float, bytes]:
    """Returns the elapsed seconds and the standard output."""
    start_time = time.perf_counter()
    output = subprocess.run(arguments, check=True, stdout=subprocess.PIPE).stdout
    return time.perf_counter() - start_time, output


def measure_untar(benchmark: Benchmark) -> Report:
    return {
        "untar_files_per_second": benchmark.get_file_rate(benchmark.unpack_tree("untar")),
        "cold_read_files_per_second": benchmark.get_file_rate(benchmark.read_tree("untar")),
        "warm_read_files_per_second": benchmark.get_file_rate(benchmark.read_tree("untar")),
    }


def measure_walk(benchmark: Benchmark) -> Report:
    report = {}
    for name, options in {"ls": ["-lRAn"], "find": ["-type", "f", "-printf", r"\n-"]}.items():
        benchmark.unpack_tree(name)
        for state in ("cold", "warm"):
            seconds, output = run_command(name, benchmark.reader_directory / name, *options)
            require(output.count(b"\n-") == len(benchmark.contents), f"{name} misses files")
            report[f"{state}_{name}_files_per_second"] = benchmark.get_file_rate(seconds)
    return report


def measure_removal(benchmark: Benchmark) -> Report:
    benchmark.unpack_tree("remove")
    start_time = time.perf_counter()
    run_command("rm", "-rf", benchmark.writer_directory / "remove")
    require(not (benchmark.reader_directory / "remove").exists(), "the removed tree is visible")
    return {"remove_files_per_second": benchmark.get_file_rate(time.perf_counter() - start_time)}


def measure_compilation(benchmark: Benchmark) -> Report:
    """Each header is in one of 16 include directories, so 88% of the searches for one miss."""
    functions = []
    for directory_index in range(INCLUDE_DIRECTORY_COUNT):
        directory = benchmark.writer_directory / f"include{directory_index}"
        directory.mkdir()
        for header_index in range(HEADERS_PER_DIRECTORY):
            function = f"function_{directory_index}_{header_index}"
            lines = [f"int {function}_{index}(int, const char *);\n" for index in range(100)]
            (directory / f"{function}.h").write_text("".join(lines))
            functions.append(function)
    source = "".join(f"#include <{name}.h>\nvoid *use_{name} = {name}_99;\n" for name in functions)
    (benchmark.writer_directory / "main.c").write_text(source)
    time.sleep(SETTLE_SECONDS)

    root = benchmark.reader_directory
    command = ["gcc", "-c", "-o", os.devnull, f"{root}/main.c"]
    command += [f"-I{root}/include{index}" for index in range(INCLUDE_DIRECTORY_COUNT)]
    cold_seconds, *warm_seconds = (run_command(*command)[0] for _ in range(benchmark.compile_count))
    return {
        "cold_compile_ms": round(1000 * cold_seconds, 1),
        "warm_compile_ms": round(1000 * sum(warm_seconds) / len(warm_seconds), 1),
    }


WORKLOADS: dict[str, Callable[[Benchmark], Report]] = {
    "untar": measure_untar,
    "walk": measure_walk,
    "remove": measure_removal,
    "compile": measure_compilation,
}


def create_archive(tree: Path, file_count: int, archive: Path) -> dict[str, bytes]:
    """Archives the first `file_count` regular files of `tree`, and returns their contents."""
    members = []
    contents: dict[str, bytes] = {}
    for path in sorted(tree.rglob("*")):
        if len(contents) == file_count:
            break
        members.append(str(path.relative_to(tree)))
        if path.is_file() and not path.is_symlink():
            contents[members[-1]] = path.read_bytes()
    subprocess.run(
        ["tar", "-cf", archive, "-C", tree, "--no-recursion", "--null", "-T", "-"],
        input=os.fsencode("\0".join(members)),
        check=True,
    )
    return contents


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mounts", nargs=2, type=Path, metavar="MOUNT")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--tree", type=Path, default=Path("/usr/include"))
    parser.add_argument("--file-count", type=int, default=5000)
    parser.add_argument("--compile-count", type=int, default=16, help="2 or more; one is cold")
    options = parser.parse_args()

    writer_directory = Path(tempfile.mkdtemp(prefix="metadata-", dir=options.mounts[0]))
    try:
        with tempfile.NamedTemporaryFile(suffix=".tar") as archive_file:
            archive = Path(archive_file.name)
            contents = create_archive(options.tree, options.file_count, archive)
            reader_directory = options.mounts[1] / writer_directory.name
            benchmark = Benchmark(
                writer_directory, reader_directory, archive, contents, options.compile_count
            )
            report: Report = {"files": len(contents), "bytes": sum(map(len, contents.values()))}
            for name in options.workloads:
                report |= WORKLOADS[name](benchmark)
            print(json.dumps(report), flush=True)
    finally:
        shutil.rmtree(writer_directory)


if __name__ == "__main__":
    main()
