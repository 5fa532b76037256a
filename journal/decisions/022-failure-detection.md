# Telling a dead peer from a slow one

## Problem

A call to a paused or cut-off node must fail in about a second. But a call may rightly wait for
minutes, a link may need seconds for one message, and in a replay storm every process is short of CPU.

## Decisions

**No timeout per call.** The connection is watched instead, and only while something is expected on
it. Pinging all 24,000 connections of 1,000 hosts each second would cost about two cores, at the 60 to
100 µs of CPU that an isolated call takes in `transport_benchmark`.

**Silence fails calls but keeps the connection.** Closing it is simpler, but a handshake costs as much
as 1,000 batched calls. A node that stalls for a second would then get 2,000 handshakes, about three
CPU seconds, and stall again. So calls fail after 1.25 s, the first byte restores the connection, and
only 5 s of silence closes it. Meanwhile new calls fail at once, which also tells every shard's router
that the node is down.

**Three kinds of false alarm have a rule each.**

| Cause | Rule |
|---|---|
| Our own loop stalled | Silence is counted in timer ticks, not read from the clock. |
| The ping waits behind a large message | A receiver acknowledges arriving bytes every 200 ms. |
| A long round trip | The timeout grows by twice the last ping time. A sudden rise is measured again at once, or one pause would slow the detection of the next. |

**No window at the sender.** A limit on outstanding calls can deadlock two nodes: the calls wait for a
Raft commit whose messages wait behind the window. The receiver refuses excess requests instead.

## What was wrong at first

- The router slept up to 80 ms between attempts. In the simulator it reached a new leader up to 105 ms
  after the election, because one attempt goes to the old leader that a follower still names. The
  limit is now 48 ms.
- Hosts fetched the shard map only after failed calls. A membership test and the simulator both found
  idle hosts that never connected to an added node, which then could not recall their files. Nodes now
  send the map's version to each host when it changes and when the host connects.

## Remaining cost

A node that loses power sends no reset. An idle host notices at its next probe, up to 15 s later, and
until then that node cannot call it.
