# An `O_PATH` descriptor did not keep an unlinked file

Found by an independent tester (a model). After an `unlink` and a GC pass, reopening the descriptor gave `ESTALE`, even on one host.

## Cause

The kernel sends no `OPEN` for it, so the host reported the orphan as closed. The only sign of such a descriptor is that the kernel
does not forget the node, but a cached name has the same effect.

## Fix

If this host has removed the last entry of a node, no cached name keeps it, so the host reports it as open until its `FORGET`. The mount's own
entries in the reserved directory would keep it too. The host detaches those before it answers, which can delay that answer by a second.

## Open

After another host's removal, the outdated name stays in the kernel, and reporting each such node would keep deleted files without a limit. The mount
would have to detach the name, of which it stores only a hash, and which may be a directory's by then. We did not try that.

## Test

`test_path_descriptors.py`, whose four cases fail on 0.2.0. [703](703-path-descriptor-after-a-remote-removal.md) continues with the open case.
