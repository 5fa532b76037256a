"""Background load for a block of a test."""

import concurrent.futures
import contextlib
import threading


@contextlib.contextmanager
def repeat_in_threads(function, thread_count):
    """Calls `function` in a loop on each thread until the block ends, and raises its exceptions."""
    stopped = threading.Event()

    def run_loop():
        while not stopped.is_set():
            function()

    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        futures = [pool.submit(run_loop) for _ in range(thread_count)]
        try:
            yield
        finally:
            stopped.set()
        for future in futures:
            future.result()
