# Two holes in the wait for readers

The forced preemptions of [295](295-two-live-nodes.md) gave wrong bytes in 14 of 800 seeds whose callers were all visible,
although the wait has no timeout for those.

| Cause | Fix |
|---|---|
| A reader that waited for a page's lock was forgotten. It could then take the page without a request, and the next drop missed it. | It stays tracked, as a possible holder of the cached page. |
| A page with the file's true bytes beyond the kernel's size has no padding, so its readers were not awaited. An append at an outdated size copied over those bytes. | While such an append is possible, each reader counts as a holder. |
| The model showed a thread that was preempted after its `GETATTR` as idle. `/proc` shows it as runnable. | The model counts it as reading. |

Afterwards none of the 800 seeds failed. With only the first and the third change, one still read a wrong byte. We did not measure those two apart,
so some of the 14 may have been the model's fault alone.

Our first change of the model also counted a thread that still awaited its `GETATTR` reply. The growth and that request then waited for each other.

Direct handles for callers outside the mount's PID namespace are in commit `b2c9a26`, which is not merged.
