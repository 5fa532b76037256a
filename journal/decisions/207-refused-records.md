# A refused record costs its file

## Problem

The records of a journal on one shard form a chain. When the hive refused one, the mount failed every
later change, and so did each later mount. Other synced files never committed, and the only remedy was
`host evict --force`. A chunk that was damaged in the journal before its upload had the same effect.

## Options

| Option | Result |
|---|---|
| Salvage the whole journal, as after an eviction | One mechanism, but every open file and lock of the host is lost for one record. |
| The hive skips the record by itself | The host would free the only copy of confirmed data. |
| Export the file through the normal write path | Its records would queue behind the refused one. |
| Export under a temporary journal id, release the file, commit skip records | Built |

The order matters, because the journal keeps the original records. If a skip record committed first, a
replay after a crash would apply the file's later writes without the skipped one. After the release the hive
refuses those by itself, so nothing new is stored, on the host or in the hive. Such a crash repeats the
export, and the repeat is marked incomplete.

A failure counts as a refusal only if the same Commit succeeds without its records, twice for one record.

## What the simulator found

A new fault releases a file or its directory behind the owner's back. The first version failed 22 of 74 seeds.

- The affected set grew only forwards. A file that a rename drew in had earlier writes outside the set, so
  its content and its final name ended in two exports. The set is now a fixed point over all queued records.
- The hive accepted an early rename of a file that the journal no longer owned. Only an owner hides the
  entry, so the partial file was published. Such a rename is now refused.
- A directory that was no longer owned cost one export for each entry. It now joins the set at once.
- An eviction before a skip record had committed took that record for damage, and marked intact files of its
  directory as incomplete. The salvage now ignores such records.

## Omitted chunks

A replay offered each omitted chunk, and waited for `stored`. That took as long as a replica move if the
leader lacked the bytes, and for ever if all copies were damaged. The chunk was confirmed under a Prepare
that still exists, so later damage equals damage just after the commit. The record now commits if the chunk
is indexed. Exporting the file instead would leave readers an older version with no error, and would give
up the healing by a later upload of the same content.
