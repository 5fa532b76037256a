# The audit took a short write of `tar` for a spurious error

**Found by** our CI: the power-cut audit failed once with "Wrote only 1024 of 10240 bytes". The times of that run's faults were not kept.

**Cause.** A cached write can take two requests, and the mount can die between them. `tar` then prints no errno, and the audit recorded `EPROTO`.
Killing a mount under `tar` gave this message in 6 of 25 attempts, each followed by `ENOTCONN` for the same file.

**Fix.** The audit takes the errno from `tar`'s next message on that file. Without one it records `ENOSPC`, which only a full pool excuses. So a short write without a fault still fails it.
