# Two kernel seeds gave a path walk ESTALE (open)

**Found by** the simulator, in about 10,000 kernel seeds of several commits. Both calls failed without an effect.

| Call | Cause |
|---|---|
| `access` below a contended directory | The mount refused its `GETATTR` because an outdated name could not expire, and the call had been restarted already. That is the known issue of contended directories. |
| `stat` of a directory that another host had moved | A thread was descheduled for 1.3 s with a listing of the old parent. Meanwhile another thread moved the kernel's entry, and `DirectoryNodes` confirmed that. The late listing moved it back. Both attempts of a later `stat` then needed a move that the mount did not expect, while a `rmdir` held the old parent's lock. |

For the second, the mount could distrust a location while an older reply is unconfirmed. But the reply of an idle thread stays unconfirmed, and each distrusted location can make a repeated lookup retire the directory's node,
which drops its submounts. That would harm more programs than this error, so it was not built.
