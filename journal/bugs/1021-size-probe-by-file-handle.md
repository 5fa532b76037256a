# `stat` reported bytes that could not be read yet

## Problem

The kernel raises its size only at the end of a `write` call, but the mount knows the bytes of each of
its requests. A `stat` in between must report the kernel's size, so the mount reads that from its own
node. It reached the node by a lookup in its reserved directory, which can need the root's lock. The
`stat`'s caller can hold that lock, so the probe had two timeouts, 100 ms and 5 s, after which the mount
reported its own size. A `pread` of the last reported byte then returned nothing. Pausing the mount's
access threads for 7 s shows it on 0.3.0 (`test_size_probe.py`).

## Options

A longer timeout only makes the wrong answer rarer. The lower bound of the kernel's size is always readable,
but can omit a write that has returned. `open_by_handle_at` finds a cached inode with `ilookup5`, and takes no
directory's lock. It needs `CAP_DAC_READ_SEARCH`, which each mount now has (journal 1020).

## Decision

The probe uses the file handle, and the `stat` waits for it without a timeout. The thread pool adds a thread when
all are blocked, so other own calls cannot starve it. If the call itself fails, as without a free descriptor, the `stat` gets
`ESTALE` instead of a guessed size. Both timeouts and the inspection of the caller are gone.
