# The emulated machine hung while it booted

**Found by:** CI. `make kernel-test` ran into its timeout of an hour, and printed only
`soft lockup - CPU#3 stuck for 3338s! [kworker/3:0:32]` at 3,585 s.

## Cause

My first guess was a test that ran at about 215 s. The watchdog counts in units of 2^30 ns, however,
so the lockup began 1 s after the boot, before any program of ours.

Linux patches its own code through a temporary breakpoint, many times during a boot and often from a
kernel worker. QEMU 7.2 can keep a translation that contains the breakpoint after its removal. The
processor then traps and returns to the same instruction for ever. This loop, beside a few busy
processes, hung 2 of 2 machines, after 6 s and after 40 s:

```sh
while :; do echo 1 >/proc/sys/kernel/sched_schedstats; echo 0 >/proc/sys/kernel/sched_schedstats; done
```

In the machine whose processors I inspected, they alternated between `asm_exc_int3` and a `nop` in
`__schedule`. CI kept no stack trace, so it is an inference that its hang had this cause.

## Fix

`scripts/emulation/run` uses QEMU 10 from Debian's backports, extracted under `build/` like the kernel.
There, two runs of the loop completed 280 s each. A third, on an overloaded machine, reached its own
timeout without a result. In case the inference is wrong, a boot that has not started the command after
180 s is ended and repeated once. A command is never repeated. My first version signalled its timer by
process id minutes after that had exited, which is probably what stopped four unrelated nodes of a tester.

A machine that booted under load also counted 213 s within 110 s, which halves every timeout of the
tests ([945](945-slow-probe-of-the-readable-size.md)). The kernel now gets the TSC's frequency as a parameter.

**Test:** the loop above, by hand. It is not in CI, because it tests the emulator.
**Cost:** a download of 12 MB.
