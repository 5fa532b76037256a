"""Single requests through io_uring and native AIO, with the system call numbers of x86-64."""

import contextlib
import ctypes
import errno
import mmap
import os
import platform
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = range(206, 210)
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
IORING_OP_TIMEOUT, IORING_OP_READ, IORING_OP_WRITE = 11, 22, 23
FILE_POSITION = -1  # As the offset of an io_uring request.
IOSQE_FIXED_FILE, IOSQE_IO_HARDLINK = 1, 8
IORING_REGISTER_FILES = 2
IORING_OFF_SQES = 0x10000000
IOCB_CMD_PWRITE, IOCB_CMD_FSYNC = 1, 2
PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2

requires_x86_64 = pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86-64")
libc = ctypes.CDLL(None, use_errno=True)


def invoke_system_call(*arguments):
    result = libc.syscall(*map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def call_without_io_uring(function, *arguments, **options):
    """A mount that `function` starts cannot probe the kernel, and so uses FUSE_ASYNC_DIO."""

    def install_seccomp_filter():
        instructions = [
            (0x20, 0, 0, 0),  # Loads the system call number.
            (0x15, 0, 1, SYS_IO_URING_SETUP),  # Skips one instruction unless it is equal.
            (0x06, 0, 0, 0x00050000 | errno.EPERM),  # SECCOMP_RET_ERRNO.
            (0x06, 0, 0, 0x7FFF0000),  # SECCOMP_RET_ALLOW.
        ]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
        program = struct.pack("HP", len(instructions), ctypes.addressof(code))
        if libc.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) != 0:
            pytest.skip("a seccomp filter needs root")

    with ThreadPoolExecutor(1) as executor:  # The filter applies to one thread and its children.
        executor.submit(install_seccomp_filter).result()
        return executor.submit(function, *arguments, **options).result()


def create_ring(entry_count):
    """Returns its descriptor and its io_uring_params."""
    parameters = ctypes.create_string_buffer(120)
    address = ctypes.addressof(parameters)
    try:
        return invoke_system_call(SYS_IO_URING_SETUP, entry_count, address), parameters
    except OSError as error:
        pytest.skip(f"io_uring is unavailable: {error}")


@contextlib.contextmanager
def open_ring(registered_descriptor=-1, entry_count=16):
    """Yields a function that runs a request, and returns its count or negative errno.

    Each of up to `entry_count` requests stays in the submission queue.
    """
    ring_descriptor, parameters = create_ring(entry_count)
    _, tail_offset, *_, array_offset = struct.unpack_from("7I", parameters, 40)
    _, completion_count_offset, *_, completions_offset = struct.unpack_from("6I", parameters, 80)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, ring_descriptor)
        ring = stack.enter_context(mmap.mmap(ring_descriptor, array_offset + 4 * entry_count))
        entries = mmap.mmap(ring_descriptor, 64 * entry_count, offset=IORING_OFF_SQES)
        stack.enter_context(entries)
        files = ctypes.c_int(registered_descriptor)
        arguments = (ring_descriptor, IORING_REGISTER_FILES, ctypes.addressof(files), 1)
        invoke_system_call(SYS_IO_URING_REGISTER, *arguments)

        def run_request(opcode, descriptor, data, offset, entry_flags=0):
            buffer = data if isinstance(data, ctypes.Array) else ctypes.create_string_buffer(data)
            (index,) = struct.unpack_from("I", ring, tail_offset)
            fields = (opcode, entry_flags, descriptor, offset, ctypes.addressof(buffer), len(data))
            struct.pack_into("BBxxiqQI", entries, 64 * index, *fields)
            struct.pack_into("I", ring, array_offset + 4 * index, index)
            struct.pack_into("I", ring, tail_offset, index + 1)
            invoke_system_call(SYS_IO_URING_ENTER, ring_descriptor, 1, 0, 0, 0, 0)
            while struct.unpack_from("I", ring, completion_count_offset)[0] <= index:
                with contextlib.suppress(InterruptedError):
                    invoke_system_call(SYS_IO_URING_ENTER, ring_descriptor, 0, index + 1, 1, 0, 0)
            return struct.unpack_from("Qi", ring, completions_offset + 16 * index)[1]

        yield run_request


@contextlib.contextmanager
def start_ring_request(opcode, descriptor, buffer, offset, flags=0, delay_seconds=0.05):
    """Yields a function that waits for the request, and returns its count or negative errno.

    The request is linked behind a timeout, so the kernel starts its worker thread during the system
    call that this thread is in after `delay_seconds`.
    """
    ring_descriptor, parameters = create_ring(2)
    _, tail_offset, *_, array_offset = struct.unpack_from("7I", parameters, 40)
    _, completion_count_offset, *_, completions_offset = struct.unpack_from("6I", parameters, 80)
    delay = ctypes.create_string_buffer(struct.pack("qq", 0, int(delay_seconds * 1e9)))
    requests = [
        (IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, -1, 0, ctypes.addressof(delay), 1, 0),
        (opcode, 0, descriptor, offset, ctypes.addressof(buffer), len(buffer), flags),
    ]
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, ring_descriptor)
        ring = stack.enter_context(mmap.mmap(ring_descriptor, array_offset + 8))
        entries = stack.enter_context(mmap.mmap(ring_descriptor, 128, offset=IORING_OFF_SQES))
        for index, request in enumerate(requests):
            struct.pack_into("BBxxiqQII", entries, 64 * index, *request)
        struct.pack_into("II", ring, array_offset, 0, 1)
        struct.pack_into("I", ring, tail_offset, 2)
        invoke_system_call(SYS_IO_URING_ENTER, ring_descriptor, 2, 0, 0, 0, 0)

        def wait_for_result():
            # The timeout's completion ends a wait too.
            while struct.unpack_from("I", ring, completion_count_offset)[0] < len(requests):
                invoke_system_call(SYS_IO_URING_ENTER, ring_descriptor, 0, 2, 1, 0, 0)
            return struct.unpack_from("Qi", ring, completions_offset + 16)[1]

        yield wait_for_result


def start_ring_write(descriptor, data, offset, flags=0):
    memory = mmap.mmap(-1, len(data))  # It is aligned, so each request has the maximum size.
    memory[:] = data
    buffer = (ctypes.c_char * len(data)).from_buffer(memory)
    return start_ring_request(IORING_OP_WRITE, descriptor, buffer, offset, flags)


def write_with_ring(descriptor, data, offset):
    """Returns the write's count or negative errno."""
    with start_ring_write(descriptor, data, offset) as wait_for_result:
        return wait_for_result()


def read_with_ring(descriptor, length, offset):
    buffer = ctypes.create_string_buffer(length)
    with start_ring_request(IORING_OP_READ, descriptor, buffer, offset) as wait_for_result:
        count = wait_for_result()
    if count < 0:
        raise OSError(-count, os.strerror(-count))
    return buffer.raw[:count]


def write_with_aio(descriptor, data, offset, flags=0, submit=invoke_system_call):
    """Returns the write's count or negative errno. `submit` makes the call io_submit."""
    buffer = ctypes.create_string_buffer(data)
    fields = (flags, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(data), offset)
    return run_aio_request(fields, submit)


def sync_with_aio(descriptor):
    """Returns 0 or a negative errno."""
    return run_aio_request((0, IOCB_CMD_FSYNC, descriptor, 0, 0, 0), invoke_system_call)


def run_aio_request(fields, submit):
    """`fields` has the flags, opcode, descriptor, buffer address, length and offset of an iocb."""
    context = ctypes.c_ulong()
    invoke_system_call(SYS_IO_SETUP, 1, ctypes.addressof(context))
    try:
        request = ctypes.create_string_buffer(struct.pack("12xIH2xIQQq16x", *fields))
        pointer = ctypes.c_void_p(ctypes.addressof(request))
        submit(SYS_IO_SUBMIT, context.value, 1, ctypes.addressof(pointer))
        event = ctypes.create_string_buffer(32)
        address = ctypes.addressof(event)
        while True:
            # The teardown of an earlier ring interrupts this wait.
            with contextlib.suppress(InterruptedError):
                invoke_system_call(SYS_IO_GETEVENTS, context.value, 1, 1, address, 0)
                return struct.unpack_from("16xq", event)[0]
    finally:
        invoke_system_call(SYS_IO_DESTROY, context.value)
