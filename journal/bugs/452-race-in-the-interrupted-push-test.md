# A race in the test of an interrupted push

Found by the project's own CI runs, in which `test_interrupted_push_survives_gc_and_a_destroyed_node[uploaded-*]` failed now and then.

## Symptom

The file was already committed when the test expected it to be only uploaded: `assert 802816 < 802816`.

## Cause

The test was wrong, not the filesystem. It delayed the host's link by 400 ms, polled the nodes' upload counters with one command, and
cut the link with another. The commit arrives 800 ms after the upload, and on a busy machine the two commands take longer. A sleep
of 2 s between them fails both cases.

## Fix

The link now carries one direction at a time: the host sends, then receives, and is then cut off while the test reads the counters.
A node counts an upload before it answers. So while the counters are short, the host lacks a reply that its commit needs, and it
gets none during its next turn to send. No timing decides the step, and every assertion is unchanged.

## Test

The same test. It passes with that sleep of 2 s, and with 0.7 s more in each round trip.
