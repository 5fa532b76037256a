# A killed mount's watchdog aborted the next mount

Found by a developer (a model) who looked for the mistake of [420](420-unmounting-by-path.md) elsewhere.

## Symptom

A mount is detached with `umount -l`, and another one starts at its path. The first is killed and cannot exit at once. Half a second later the
second gives `ENOTCONN`, and the first still hangs.

## Cause

The watchdog aborted whatever hivefs mount was at the path.

## Options

| Option | Outcome |
|---|---|
| Compare device numbers | The kernel reuses them, and a detached mount would still hang. |
| Give the watchdog a clone of `/dev/fuse` | That keeps the connection alive, and a detached mount accepts no `umount -f`. |
| **Send it the connection's open `abort` file of `fusectl`** | Chosen. The kernel disables that file when its connection ends. |

The mount opens the file in a detached instance of `fusectl`, so `/sys/fs/fuse/connections` need not be mounted. That needs root, as before.

## Test

`test_the_watchdog_of_a_detached_mount_leaves_its_successor`.
