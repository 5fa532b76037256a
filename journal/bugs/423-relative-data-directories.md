# `init` made an absolute data directory relative

Found by an independent tester (a model).

## Symptom

`cd /srv; hivefs init --data-directory /srv/disk0/hivefs` writes `../../disk0/hivefs`. From `/etc/hivefs`, that is on the root filesystem,
where the node then stores its data.

## Cause

Every path below the pool's directory was written as relative, so that a local cluster can be moved. The operator copies only one member's directory.

## Fix

Only paths inside the file's own directory are relative, except in a local cluster. This covers `node add`, and the journal of `host add`.

## Test

`test_init_keeps_a_data_directory_absolute` fails on 0.2.0.
