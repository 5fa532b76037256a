"""The steps of the audit, for any pool whose machines are named host-N and node-N."""

import argparse
import os
import sys
from collections import Counter

from history.checks import check_history
from history.heartbeats import exchange_heartbeats, merge_machines
from history.records import Recorder, load_history
from history.worker import call_workloads, run_workloads

# Events within the clock error count as concurrent, so a larger one would excuse most stale reads.
MAX_CLOCK_ERROR_SECONDS = 0.02


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    options = {
        "records": {"type": os.path.abspath, "help": "a directory that survives the faults"},
        "name": {"help": "this machine: host-N or node-N"},
        "mount": {"type": os.path.abspath, "help": "the mount point"},
        "host-count": {"type": int},
        "seed": {"help": "selects the operations; use another after each restart"},
        "config": {"help": "host.toml for mount, admin.toml for inspect"},
        "port": {"type": int, "help": "the UDP port of every machine"},
        "peers": {"nargs": "+", "help": "the addresses of all machines"},
    }
    for command, option_names, description in (
        ("monitor", "name port peers", "exchange heartbeats until killed"),
        ("mount", "name mount config", "mount the pool"),
        ("create", "name mount host-count", "create the initial files in an empty pool"),
        ("work", "name mount host-count seed", "run the workloads until SIGTERM"),
        ("drain", "name mount", "require that this host's writes commit within 10 s"),
        ("read", "name mount host-count", "read everything, after all hosts have drained"),
        ("inspect", "name mount config", "recount the pool, delete ALL its files, and recount"),
        ("check", "", "check the merged records of all machines"),
    ):
        subparser = commands.add_parser(command, help=description, description=description)
        for name in ("records", *option_names.split()):
            subparser.add_argument(f"--{name}", required=True, **options[name])
    return parser.parse_args()


def check_records(record_directory):
    operations, clock_error = merge_machines(load_history(record_directory))
    report = check_history(operations, clock_error)
    faults = (each for each in operations if each.kind == "fault")
    print("faults:", dict(Counter(f"{each.host.split('-')[0]}_{each.path}" for each in faults)))
    print(f"clock error: {1000 * clock_error:.2f} ms")
    print("checks:", dict(sorted(report.check_counts.items())))
    print("unchecked promises:", report.list_unchecked_promises())
    print(report.format_violations())
    if clock_error > MAX_CLOCK_ERROR_SECONDS:
        print(f"the check is inconclusive: the clock error exceeds {MAX_CLOCK_ERROR_SECONDS} s")
        return 1
    return 1 if report.violations or "exact counts" in report.list_unchecked_promises() else 0


def run_pool_command(arguments):
    # The harness imports pytest, which would delay each start of a worker.
    from harness.commands import run_hivefs
    from history.pool_state import PoolInspector, record_drain

    recorder = Recorder(arguments.records, arguments.name)
    if arguments.command == "mount":
        with recorder.record_call("mount"):
            run_hivefs("mount", arguments.mount, "--config", arguments.config)
    elif arguments.command == "drain":
        record_drain(recorder, arguments.mount, arguments.name)
    else:
        PoolInspector(recorder, arguments.mount, arguments.config, False).record_states()


def run_worker_command(arguments):
    os.umask(0)
    hosts = [f"host-{index}" for index in range(arguments.host_count)]
    common_arguments = (arguments.mount, arguments.records, arguments.name, hosts)
    if arguments.command == "work":
        run_workloads(*common_arguments, arguments.seed)
    else:
        method_name = "create_files" if arguments.command == "create" else "read_final_state"
        call_workloads(method_name, *common_arguments)


def main():
    arguments = parse_arguments()
    if arguments.command == "check":
        sys.exit(check_records(arguments.records))
    elif arguments.command == "monitor":
        recorder = Recorder(arguments.records, arguments.name)
        exchange_heartbeats(recorder, arguments.port, arguments.peers)
    elif arguments.command in ("create", "work", "read"):
        run_worker_command(arguments)
    else:
        run_pool_command(arguments)


main()
