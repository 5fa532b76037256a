# Trying the deployment guide and the runbook

The procedures were run as written, on local clusters and on nodes in a private network and mount namespace with
tmpfs disks: `init` to the first mount, a power cut, each case of a dead host, a retried job, a failed journal disk,
a dead node (also with one replica), a slow node, a restart wait, restored, empty, unmounted and dead disks, a lost
majority, `store.damaged`, a cut link, a full pool with deletion and with new disks, and a rolling restart. Local
copies and foreground processes stood in for ssh and systemd, which [226](226-emulated-machine.md) covers. Two
differing replicas, and a first disk that another program fills, were not staged.

Every command worked. These needed changes:

| Finding | Change |
|---|---|
| A host died while it wrote a 9 MiB frame. Other hosts saw a 1 MiB file, and the retry got EBUSY. | The runbook has jobs rename and drain, and says when to evict. |
| `rsync -a` to root keeps the administrator's user id, so an unrelated user of the node could own its key. | `rsync -rp` |
| `disk_failed` said to mount a disk "at the same path", but names the `containers` directory. | Reworded |
| The guide mounted by hand and then enabled the unit, and did not say that only root can write to a new pool. | Both stated |
| Nothing said how many racks survive the loss of one. | Three |
| After an accepted data loss, health is `ok` while files lack chunks, since only `fsck` reads the file maps. | Stated |
