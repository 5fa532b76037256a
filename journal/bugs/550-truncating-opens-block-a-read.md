# Two truncating writers and a reader block each other

**Found by** an independent tester (a model), once in 10,000 to 20,000 iterations on a busy machine. The kernel seed 7,100,091 ([307](307-five-stalling-kernel-seeds.md)) looks the same.

**Cause.** After the reply to one open with `O_TRUNC`, another writer can take the inode lock before the opener does. A `READ` keeps its page locked until the kernel's size has fallen.
The writer needs that page, and the kernel accepts no lower size during its call. After 5 s the `READ` gets `ESTALE`.

**State.** Fixed in [643](643-size-store-after-a-truncating-open.md), which corrects this cause. An earlier reply would expose zeros. Without `FUSE_ATOMIC_O_TRUNC`, the kernel would truncate under the inode lock, which would remove this race and
the mount's tracking of truncating opens. That changes how such an open waits and checks permissions.

**Test.** `test_truncating_writers_block_no_reader`.
