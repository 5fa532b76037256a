# A truncation beside an `O_TRUNC` open left the old bytes readable

**Found by** a reviewing tester (simulator, `kernel-visible` seed 396 on 2b9edf0), and then shown on a real mount: after `ftruncate(0)` and `ftruncate(4 MiB)`, the same thread read the old bytes.

**Cause.** The opener sets the kernel's size to 0 and then drops the pages, without the inode lock. In between, an extending truncation saw an empty, current file. To keep
mapped pages (5453aec), it raised the size with `NOTIFY_STORE`. `fuse_do_setattr` drops pages only if the reply changes the size, so the old ones became readable. The model agrees with the kernel's source there.

**Fix.** While another thread may still be dropping pages, a truncation marks those beyond its size as outdated. It then does not keep the mapped pages. The mark also covers a truncation to the size that
the kernel already has, because a later extension drops outdated pages first.

**Cost.** Further invalidations after a truncation beside an `O_TRUNC` descriptor that has sent no request. If one meets a dirty page, the truncation waits for `kDirtyPageTimeout`.

**Test.** `test_truncation_during_a_truncating_open_leaves_no_old_bytes` delays the opener with 800 populated mappings. An extension by `write` or `fallocate` did not show the bug there: it returned only after the unmapping.
