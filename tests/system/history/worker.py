"""Runs the workloads of one host."""

import multiprocessing
import os
import select
import signal
import time

from history.records import Recorder
from history.workloads import WORKLOADS


def call_workloads(method_name, mount, record_directory, host, hosts):
    """Calls create_files or read_final_state of each workload."""
    recorder = Recorder(record_directory, host)
    os.chdir(mount)
    with recorder.record_call(method_name):
        for workload_class in WORKLOADS:
            workload = workload_class(recorder, hosts, 0)
            workload.call_guarded(getattr(workload, method_name))


def run_workloads(mount, record_directory, host, hosts, seed):
    """Returns after SIGTERM, or when the mount has died."""
    # The descriptor keeps a slow process from reaching the directory beneath a detached mount.
    mount_descriptor = os.open(mount, os.O_PATH)
    # A pipe stops the children, because a signal would interrupt their system calls.
    stop_reader, stop_writer = os.pipe()
    signal.signal(signal.SIGTERM, lambda *_: os.write(stop_writer, b"."))

    def enter_mount():
        os.fchdir(mount_descriptor)

    def run_steps(workload_class, index):
        workload = workload_class(Recorder(record_directory, host), hosts, f"{seed}.{index}")
        step = enter_mount
        while workload.call_guarded(step):
            step = workload.run_step
            if select.select([stop_reader], [], [], workload.pick_delay())[0]:
                break

    recorder = Recorder(record_directory, host)
    context = multiprocessing.get_context("fork")
    processes = {}
    print("started", flush=True)
    for index, workload_class in enumerate(WORKLOADS):
        process = context.Process(target=run_steps, args=[workload_class, index])
        process.start()
        processes[process.sentinel] = (process, workload_class.__name__)
    while processes:
        process, name = processes.pop(select.select(processes, [], [])[0][0])
        process.join()
        if code := process.exitcode:
            error = signal.Signals(-code).name if code < 0 else f"exit code {code}"
            recorder.add_operation("exit", name, end=time.time(), error=error)
    # The interpreter's exit would restore the default action.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
