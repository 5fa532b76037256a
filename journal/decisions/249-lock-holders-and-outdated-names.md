# Lock holders and outdated names

## Problem

In five of kernel seeds 40,001 to 50,000, a call on names took 0.9 to 2.1 s with no fault, although the checker allowed
one more second beside callers without a thread id. The holder of a directory's lock waited in `GETATTR` for an outdated name,
whose expiry needs that lock (185), and the mount did not dare to restart it. That allowance is now removed.

## Changes

Once a reply had no deadline (248), some of these stalls became endless, which showed their causes.

| Cause | Fix |
|---|---|
| A killed waiter was counted as waiting, but its request was not, so no holder was ever refused | Count running handlers |
| A thread stayed marked as unlocked after cached attributes had let it take the lock | Clear the marks with each grant and invalidation |
| A thread revalidated a name and then queued for the lock, so it could not confirm its reply | No timeout for a revalidation while this host and another change the directory. Otherwise `ESTALE` after 300 ms. |
| A holder without a thread id was never refused | It is after 300 ms, unless any such caller may be repeating its call |
| A holder that may be repeating its call waited for up to a second | Names last 200 ms after a remote change |

## What failed

- Refusing every possible holder after 300 ms removed the stalls of 20,000 seeds, but five calls returned `ESTALE`. A delay is better.
- Treating each revocation as contention included the release of the host's own directories. A `stat` of 2,000
  new files then took about 200 ms instead of 10, since each pass outlasted the timeout. Narrow groups no longer count.
- A 200 ms timeout for all names on a mount with callers without a thread id had the same effect there.

## Cost

Three alternating runs on a busy machine, in ms, of 248 and the 200 ms timeout together.

| | Before | After | Before, mount in its own PID namespace | After |
|---|---|---|---|---|
| Create, `chmod` and `stat` 2,000 files | 2147, 2656, 2607 | 2435, 2189, 2882 | 1253, 1263, 1149 | 3794, 2944, 3035 |
| `stat` them 100 times | 1358, 1356, 1374 | 891, 1327, 1529 | 1480, 1630, 1568 | 2389, 1724, 2374 |
| `stat` one 100,000 times | 376, 277, 404 | 317, 290, 383 | 336, 400, 419 | 410, 397, 379 |
| Look up 100 absent names 100 times | 53, 37, 54 | 42, 53, 52 | 49, 54, 52 | 903, 911, 906 |
