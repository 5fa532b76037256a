# Testing on Debian's kernel, under systemd and autofs

## Problem

All tests ran on Linux 7, without an init system. Users run 6.1 and 5.14, where the mount deadlocked.
Automounts hung, and on QEMU's default processor every connection aborted the program.

## The machine

`scripts/emulation/run` boots Debian's kernel package with a busybox initramfs, and uses the build
machine's root through read-only 9p under a tmpfs overlay. So there is no image to build or to keep
current, and the tests, Python and systemd are those of the build machine. A debootstrap image was the
alternative; it would need its own copy of each test dependency. The kernel package is extracted and not
installed, which would change what the build machine boots.

A boot takes about 15 s, with or without systemd, and a three-node cluster starts in 6 s. On 6.1,
overlayfs over tmpfs accepts `O_DIRECT` and fails later with EINVAL, so data goes to tmpfs or to ext4 on a
loop device.

## What it fixed

| Fault | Cause | Fix |
|---|---|---|
| Automounts hang | autofs blocks every process outside the automounter's process group at the mount point, and the daemon left that group before it mounted. | `setsid` after the mount |
| Abort without AES-NI | ipsec-mb has no code for such a processor. | OpenSSL is selected at run time. |
| `drain --timeout` and `umount` hang with the mount | Only the mount enforced the timeout. A thread would not do: a request that the mount has read survives SIGKILL, and keeps its process from exiting. | A child process makes the call. |
| A second `mount -a` fails | libmount compares the source in fstab with that in `/proc/mounts`. | The helper passes the source. |
| `remount` fails | Without an fstab line, mount(8) looks for `mount.fuse.hivefs`, and passes back `user_id=` and the like. The first attempt missed the second part. | A link, and `mount(2)` with `MS_REMOUNT` |
