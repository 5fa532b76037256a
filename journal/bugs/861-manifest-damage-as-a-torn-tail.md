# Damage to the MANIFEST passed for a torn tail

**Found by** an independent tester (a model). One inverted bit in a record's length emptied a pool of one node. Health was `ok`, and GC deleted all chunks.

**Cause.** RocksDB ends its replay silently at a record that passes the end of the file, or at a zeroed header. It then deletes the tables of the later records. We checked only the file's size.

**Fix.** Before the store opens, the record headers must lead exactly to the synced length, with a complete last record. RocksDB verifies their checksums.

**Rejected.** A checksum in `SYNCED-MANIFEST` would not protect the first start after an upgrade.

**Cost.** One more read of the MANIFEST at each start, of about 16 MiB at most.

**Test.** `PowerLossTest.KeyValueStoreTakesNoManifestDamageForATornTail` inverts a bit of each byte, and zeroes each suffix.
