# Five kernel seeds with a call of about a second

Our own simulator found them ([297](297-verification-of-the-narrowed-gaps.md)). All five still failed on `bb0b362`, and all had callers outside
the mount's PID namespace.

| Seeds | Cause | State |
|---|---|---|
| 1000797, 1002590, 1002617, 1004198 | Three or more writes in turn each waited 250 ms for a hidden reader, and another host waited for the ownership behind them. | Such callers no longer read pages ([303](303-readers-of-a-dropped-last-page.md)), so that wait does not occur. |
| 1006467 | A hidden `rename` held a directory's lock while a name there was outdated. The mount restarted it once. A second restart would reach the application, so the repeated call waited for the name's timeout. | Open. It is the wait of up to a second that docs/semantics.md lists, and the checker's limit is 0.8 s. |

The changes altered each seed's schedule, so a pass of these numbers proves nothing. SEEDRESULT
