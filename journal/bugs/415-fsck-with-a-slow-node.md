# `fsck` failed while one node was slow

Found by an independent tester (a model). It may explain the two failures in [297](../decisions/297-verification-of-the-narrowed-gaps.md), whose messages were lost.

## Symptom

With one slow node of five and a running writer, `fsck --deep` reported 130 of 290 chunks with two replicas, and four with five.

## Cause

The extra voters [receive the copies](../decisions/261-extra-voters.md) of a slow holder, and drop them once it has its own. The audit counted only holders.
It could also list the holder before that exchange and the voter after it.

## Fix

While a holder of the shard is marked as slow, copies on its other voters count towards the replica count and are no surplus. A chunk
that still lacks copies is listed again. Accepting such copies at all times was rejected: `fsck` would no longer show one that is never dropped.

A pool of three has no extra voter. There a slow holder's chunks do have two copies, and `fsck` says so.

## Test

`test_fsck_with_slow_node.py` fails on 0.2.0.
