/* The reference and garbage collection protocol, for one chunk, two
 * metadata shards and two hosts. Each atomic block is one Raft commit or one
 * linearizable read. A host may stop forever after any step.
 * Each sweep runs exactly once, and replicas are not modelled.
 * Each BUG_* macro removes one rule; models/check expects a violation for each. */
#define SHARD_COUNT 2
#define WRITE_COUNT 2
#define EPOCH_COUNT 5

short open_delta[SHARD_COUNT];   /* metadata shard: net change in the open epoch */
short sealed_delta[SHARD_COUNT]; /* metadata shard: outbox of the sealed epoch */
byte held_count[SHARD_COUNT];    /* metadata shard: prepared and committed extents */
byte sealed_count[SHARD_COUNT];  /* held_count at the seal */

bool stored;                     /* chunk shard: index entry */
short reference_count;
byte condemned_epoch;            /* 0: not condemned */
byte applied_epoch[SHARD_COUNT];

byte sealed_epoch[SHARD_COUNT];

bool ever_stored;                /* state of a lagging replica */
byte lagging_swept_epoch;        /* the swept epoch just before the last condemnation */
byte dependent_count;            /* extents whose host has discarded the bytes */

inline prepare_extent(shard) {
  atomic { open_delta[shard]++; held_count[shard]++; prepare_epoch = sealed_epoch[shard] + 1 }
}

inline upload_chunk() {
  atomic {
#ifndef BUG_UPLOAD_WITHOUT_REVIVE
    condemned_epoch = 0;
#endif
    stored = true;
    ever_stored = true
  }
}

inline offer_chunk() {
  atomic {
    found = stored;
#ifndef BUG_OFFER_WITHOUT_REVIVE
    condemned_epoch = 0;
#endif
#ifdef BUG_STALE_READ
    found = ever_stored;
#endif
  }
  if
  :: !found -> upload_chunk()
  :: else
  fi
}

/* A deposed leader answers from an old state, with no read barrier. */
inline offer_to_lagging_replica() {
#ifdef BUG_LAGGING_BY_ONE_MORE_EPOCH
  ever_stored && prepare_epoch <= lagging_swept_epoch + 3
#else
  ever_stored && prepare_epoch <= lagging_swept_epoch + 2
#endif
}

inline seal_shards() {
  for (index : 0 .. SHARD_COUNT - 1) {
    atomic {
      sealed_delta[index] = open_delta[index];
      sealed_count[index] = held_count[index];
      sealed_epoch[index]++;
      open_delta[index] = 0
    }
  }
}

inline deliver_delta(shard) {
  atomic {
    if
    :: applied_epoch[shard] < epoch ->
       reference_count = reference_count + sealed_delta[shard];
#ifndef BUG_NO_WATERMARK
       applied_epoch[shard] = epoch
#endif
    :: else
    fi
  }
}

active [2] proctype host() {
  byte write_index, target, prepare_epoch;
  bool found;
  for (write_index : 1 .. WRITE_COUNT) {
    select (target : 0 .. SHARD_COUNT - 1);
#ifdef BUG_OFFER_BEFORE_PREPARE
    offer_chunk();
    prepare_extent(target);
#else
    prepare_extent(target);
    if
    :: offer_chunk()
    :: offer_to_lagging_replica()
    :: upload_chunk()
    fi;
#endif
    atomic { assert(stored); dependent_count++; prepare_epoch = 0 }
    /* Overwrite or unlink. */
    atomic { dependent_count--; open_delta[target]--; held_count[target]-- }
  }
}

active proctype collector() {
  byte epoch, index;
  seal_shards();
  for (epoch : 1 .. EPOCH_COUNT) {
    for (index : 0 .. SHARD_COUNT - 1) {
      deliver_delta(index);
      deliver_delta(index) /* retry after a lost acknowledgement */
    }
    assert(reference_count == sealed_count[0] + sealed_count[1]);
#ifdef BUG_SEAL_BEFORE_SWEEP
    seal_shards();
#endif
    atomic {
      if
      :: stored && reference_count == 0 && condemned_epoch == 0 ->
         condemned_epoch = epoch;
         lagging_swept_epoch = epoch - 1
      :: reference_count > 0 -> condemned_epoch = 0
      :: else
      fi
    }
    atomic {
      if
#ifdef BUG_DELETE_IN_SAME_EPOCH
      :: condemned_epoch != 0 ->
#else
      :: condemned_epoch != 0 && condemned_epoch < epoch ->
#endif
         assert(dependent_count == 0);
#ifdef BUG_ASSERT_NO_DELETE
         assert(false); /* shows that deletion is reachable */
#endif
         stored = false;
         condemned_epoch = 0
      :: else
      fi
    }
#ifndef BUG_SEAL_BEFORE_SWEEP
    seal_shards();
#endif
  }
}
