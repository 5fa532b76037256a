/* The recovery of a chunk whose erasure-coded index is lost or outdated
 * (docs/development/erasure-coding.md), with the code 2+1.
 * The containers of each node hold any subset of its fragments of two encodings,
 * and the index names either encoding or neither. A readable chunk must stay readable while each
 * node verifies and compacts its containers on its own.
 * Each BUG_* macro removes one rule; models/check expects a violation for each. */
#define NODE_COUNT 3
#define UNINDEXED 2
#define COUNT(array, encoding) \
  ((array[0] >> encoding & 1) + (array[1] >> encoding & 1) + (array[2] >> encoding & 1))
#define DECODES(array) (COUNT(array, 0) >= 2 || COUNT(array, 1) >= 2)

/* Each has a bit for each encoding. */
byte on_disk[NODE_COUNT];
byte located[NODE_COUNT];
byte offered[NODE_COUNT]; /* located records and orphans */
byte indexed_encoding;

inline compact_containers() {
  on_disk[n] = located[n];
  offered[n] = located[n];
  assert(DECODES(on_disk))
}

proctype verify_containers(byte n) {
  byte decoded_encoding;
  atomic {
    if
    :: indexed_encoding != UNINDEXED -> located[n] = on_disk[n] & 1 << indexed_encoding
#ifdef BUG_ADOPT_ONE_ENCODING
    :: else -> located[n] = (on_disk[n] == 3 -> 1 << n % 2 : on_disk[n]); compact_containers()
#else
    :: else
#endif
    fi;
    offered[n] = on_disk[n]
  }
  do
  :: atomic {
#ifdef BUG_TRUST_THE_LAYOUT
       indexed_encoding != UNINDEXED ->
#else
       indexed_encoding != UNINDEXED && COUNT(located, indexed_encoding) >= 2 ->
#endif
       compact_containers();
       break
     }
  :: atomic { DECODES(offered) -> decoded_encoding = COUNT(offered, 1) >= 2 }
     atomic { /* the upload commits */
       indexed_encoding = decoded_encoding;
       byte member;
       for (member : 0 .. NODE_COUNT - 1) {
         located[member] = 1 << indexed_encoding;
         on_disk[member] = on_disk[member] | located[member];
         offered[member] = offered[member] | located[member]
       }
     }
     atomic { compact_containers(); break }
  od
}

init {
  byte node, records;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) { select(records : 0 .. 3); on_disk[node] = records }
    select(indexed_encoding : 0 .. UNINDEXED);
    if
    :: DECODES(on_disk) -> run verify_containers(0); run verify_containers(1); run verify_containers(2)
    :: else
    fi
  }
  /* The nodes end only once the chunk is indexed with a readable layout. */
  _nr_pr == 1 -> assert(!DECODES(on_disk) || COUNT(located, indexed_encoding) >= 2)
}
