# Any user cleared a file's set-ID bits

Found by an independent tester (a model). `chown(path, -1, -1)` turned root's 06755 file into 0755. ext4 gives `EPERM`.

## Cause

With `FUSE_HANDLE_KILLPRIV_V2`, `fuse_setattr` drops the change of the mode before the kernel checks the owner. The request then has no field,
like the one that precedes a write, and the mount cleared the bits for both.

## Fix

Such a request clears them only for root and the owner. Another user gets `EPERM`, or no effect while the file is open for writing on this host,
since the write removes the bits itself. The request does not show `CAP_FOWNER`, so that counts as another user.

## Test

`test_another_users_empty_chown_keeps_the_set_id_bits`. `test_another_users_write_removes_the_set_id_bits` guards the write.
