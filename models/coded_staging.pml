/* The write path, repair and moves of an erasure-coded shard
 * (docs/development/erasure-coding.md), for one hash with the code 2+1.
 * It covers two encodings, late requests, lagging members, snapshots and one wiped
 * node. One scenario adds a conversion, a deletion and a leader change, and the other two moves, of
 * which the second can reverse the first or give its source another position.
 * An entry commits at once, and all nodes have the same shard map.
 * Each BUG_* macro removes one rule; models/check expects a violation for each. */
#define NODE_COUNT 4
#define BATCH_COUNT 2
#define NO_POSITION 3
#define COPY 1
#define FRAGMENT(encoding, index) (2 + 3 * (encoding) + (index))
#define IS_FRAGMENT_OF(record, encoding) (record >= 2 && (record - 2) / 3 == (encoding))

/* An index entry is 0 if the chunk is not stored, and otherwise 1 + the number of its batch. */
#define ASSIGNED(entry, position) (entry == 0 || position == NO_POSITION -> 0 : \
  (copy_positions[entry - 1] == 0 -> FRAGMENT(encoding[entry - 1], position) : \
  (copy_positions[entry - 1] >> position & 1)))
#define EXPECTED(node) ASSIGNED(entry_after[applied[node]], position_of[node])
#define NEEDS_REPAIR(node) (position_of[node] != NO_POSITION && record[node] != EXPECTED(node))
#define STAGED(node, batch) staged[node * BATCH_COUNT + batch]
#define IS_OPEN(batch) (batch < batch_count && !is_proposed[batch] && batch_term[batch] == term)
#define CONFIRMS(node) (position_of[node] != NO_POSITION && record[node] != 0 && \
  record[node] == EXPECTED(node) && applied[node] >= applied[n])
#define CONFIRMED_COUNT (CONFIRMS(0) + CONFIRMS(1) + CONFIRMS(2) + CONFIRMS(3))
#define IS_COMPLETE(node) (position_of[node] == NO_POSITION || \
  (applied[node] >= move_index && !NEEDS_REPAIR(node)))
#define ANY_RECORD(node) (1 << record[node] | 1 << STAGED(node, 0) | 1 << STAGED(node, 1))
#define RECORDS_WITHOUT(lost) ((lost == 0 -> 0 : ANY_RECORD(0)) | (lost == 1 -> 0 : ANY_RECORD(1)) | \
  (lost == 2 -> 0 : ANY_RECORD(2)) | (lost == 3 -> 0 : ANY_RECORD(3)))
#define HAS_TWO(bits) ((bits) & ((bits) - 1)) != 0
#define DECODES(records, encoding) (HAS_TWO(records >> FRAGMENT(encoding, 0) & 7))
#define IS_READABLE(records) ((records >> COPY & 1) || DECODES(records, 0) || DECODES(records, 1))

bool has_moves;
bool term, has_wiped, has_deleted, is_deleted;

byte batch_count;
byte batch_id[BATCH_COUNT], encoding[BATCH_COUNT], copy_positions[BATCH_COUNT];
byte batch_map[BATCH_COUNT], awaited_positions[BATCH_COUNT];
bool batch_term[BATCH_COUNT], is_conversion[BATCH_COUNT], is_proposed[BATCH_COUNT];

byte log_size;
byte entry_after[7], fence_after[7]; /* by log index */

byte move_count, move_index;
bool is_moving;
byte position_of[NODE_COUNT], applied[NODE_COUNT], record[NODE_COUNT], fetched[NODE_COUNT];
byte staged[NODE_COUNT * BATCH_COUNT];

hidden byte other_node, entry_encoding, value;
hidden short records;

inline append_entry(entry) {
  entry_after[log_size + 1] = entry;
#ifdef BUG_FENCE_SKIPS_OPEN_BATCHES
  fence_after[log_size + 1] = log_size;
#else
  fence_after[log_size + 1] = (IS_OPEN(0) -> batch_id[0] : (IS_OPEN(1) -> batch_id[1] : log_size));
#endif
  log_size++
}

inline open_batch(new_encoding, new_copy_positions, converts) {
  batch_id[batch_count] = log_size;
  batch_term[batch_count] = term;
  batch_map[batch_count] = move_count;
  encoding[batch_count] = new_encoding;
  copy_positions[batch_count] = new_copy_positions;
  awaited_positions[batch_count] = (new_copy_positions == 0 -> 7 : new_copy_positions);
  is_conversion[batch_count] = converts;
  batch_count++
}

inline clear_node(node) {
  applied[node] = 0; record[node] = 0; fetched[node] = 0; STAGED(node, 0) = 0; STAGED(node, 1) = 0
}

inline move_position(source, target) {
  position_of[target] = position_of[source];
  position_of[source] = NO_POSITION;
  move_count++;
  move_index = log_size;
  is_moving = true
}

/* The steps of the leader for the batch `b`. */
proctype run_batch(byte b) {
end:
  do
  :: d_step {
       b < batch_count && !is_proposed[b] &&
#ifdef BUG_PROPOSE_BEFORE_ALL_ANSWERS
       !(HAS_TWO(awaited_positions[b])) &&
#else
       awaited_positions[b] == 0 &&
#endif
#ifndef BUG_PROPOSE_IN_LATER_TERM
       batch_term[b] == term &&
#endif
#ifndef BUG_PROPOSE_AFTER_MOVE
       batch_map[b] == move_count &&
#endif
       true ->
       is_proposed[b] = true;
       is_deleted = is_deleted && is_conversion[b];
#ifdef BUG_CONVERSION_CREATES_ENTRY
       append_entry(b + 1)
#else
       append_entry((is_conversion[b] && entry_after[log_size] == 0 -> 0 : b + 1))
#endif
     }
  od
}

inline receive_records(b) {
  b < batch_count && batch_map[b] == move_count && position_of[n] != NO_POSITION &&
  (awaited_positions[b] >> position_of[n] & 1) ->
  STAGED(n, b) = ASSIGNED(b + 1, position_of[n]);
  awaited_positions[b] = awaited_positions[b] & ~(1 << position_of[n])
}

inline release_records(b) {
#ifdef BUG_RELEASE_WITHOUT_FENCE
  STAGED(n, b) != 0 ->
#else
  STAGED(n, b) != 0 && batch_id[b] < fence_after[applied[n]] ->
#endif
  value = entry_after[applied[n]];
  if
  :: value == b + 1 && (record[n] == 0 || STAGED(n, b) == EXPECTED(n) ||
       (record[n] == COPY) != (STAGED(n, b) == COPY) ||
       (record[n] != COPY && !IS_FRAGMENT_OF(record[n], encoding[b]))) -> record[n] = STAGED(n, b)
  :: value != b + 1 && STAGED(n, b) == EXPECTED(n) -> record[n] = STAGED(n, b)
  :: else
  fi;
  STAGED(n, b) = 0
}

/* The steps of the node `n`. */
proctype run_node(byte n) {
end:
  do
  :: d_step { receive_records(0) }
  :: d_step { receive_records(1) }
  :: d_step { release_records(0) }
  :: d_step { release_records(1) }
  :: d_step {
       applied[n] < log_size && (position_of[n] != NO_POSITION || is_moving) ->
       applied[n]++;
       value = entry_after[applied[n]];
       if
       :: value == entry_after[applied[n] - 1]
       :: value != entry_after[applied[n] - 1] && value != 0 && STAGED(n, value - 1) != 0 ->
          record[n] = STAGED(n, value - 1);
          STAGED(n, value - 1) = 0
       :: else ->
          record[n] = (value == 0 || (position_of[n] != NO_POSITION && EXPECTED(n) == 0) -> 0 : record[n])
       fi
     }
  :: d_step { /* a snapshot */
       applied[n] + 1 < log_size && position_of[n] != NO_POSITION ->
       applied[n] = log_size;
       record[n] = (entry_after[log_size] == 0 -> 0 : record[n])
     }
  :: d_step { /* a repair fetches its record, or enough others */
       NEEDS_REPAIR(n) && EXPECTED(n) != 0 && fetched[n] == 0 ->
       value = EXPECTED(n);
       entry_encoding = encoding[entry_after[applied[n]] - 1];
       records = RECORDS_WITHOUT(NODE_COUNT);
       if
       :: fetched[n] == 0 &&
#ifndef BUG_REPLACE_WITHOUT_CONFIRMATION
          (!IS_FRAGMENT_OF(record[n], entry_encoding) || value == COPY || CONFIRMED_COUNT >= 2) &&
#endif
          (value == COPY -> IS_READABLE(records) : (records >> value & 1) || DECODES(records, entry_encoding)) ->
          fetched[n] = value
       :: else
       fi
     }
  :: d_step {
       fetched[n] != 0 ->
#ifdef BUG_REPAIR_IGNORES_LAYOUT
       record[n] = fetched[n];
#else
       record[n] = (fetched[n] == EXPECTED(n) -> fetched[n] : record[n]);
#endif
       fetched[n] = 0
     }
  :: d_step { /* a record for which no other is assigned */
       NEEDS_REPAIR(n) &&
#ifndef BUG_DROP_WITHOUT_CONFIRMATION
       CONFIRMED_COUNT >= 2 &&
#endif
       EXPECTED(n) == 0 -> record[n] = 0
     }
  :: d_step { !has_wiped && n < 3 -> has_wiped = true; clear_node(n) }
  od
}

init {
  atomic {
    if
    :: has_moves = true
    :: skip
    fi;
    position_of[1] = 1; position_of[2] = 2; position_of[3] = NO_POSITION;
    run run_batch(0); run run_batch(1);
    run run_node(0); run run_node(1); run run_node(2); run run_node(3)
  }
end:
  do
  :: d_step { batch_count == 0 -> open_batch(0, 0, false) }
  :: d_step { batch_count == 0 -> open_batch(0, 3, false) }
  :: d_step { batch_count == 1 && !has_moves -> open_batch(1, 0, false) }
  :: d_step { batch_count == 1 && !has_moves -> open_batch(1, 6, false) }
  :: d_step {
       batch_count == 1 && !has_moves && entry_after[log_size] != 0 && copy_positions[0] != 0 ->
       open_batch(0, 0, true)
     }
  :: d_step { /* a new leader's first entry, and its fence */
       !term && !has_moves ->
       term = true;
       entry_after[log_size + 1] = entry_after[log_size];
       fence_after[log_size + 1] = log_size + 1;
       log_size++
     }
  :: d_step {
       !has_deleted && !has_moves && entry_after[log_size] != 0 ->
       has_deleted = true;
       is_deleted = true;
       append_entry(0)
     }
  :: d_step { has_moves && move_count == 0 -> move_position(0, 3) }
  :: d_step { has_moves && move_count == 1 -> move_position(3, 0) }
  :: d_step { has_moves && move_count == 1 -> move_position(1, 0) }
  :: d_step { has_moves && move_count == 1 -> move_position(2, 0) }
  :: d_step { /* the end of the moves removes the leaving replica */
       is_moving && IS_COMPLETE(0) && IS_COMPLETE(1) && IS_COMPLETE(2) && IS_COMPLETE(3) ->
       is_moving = false;
       for (other_node : 0 .. NODE_COUNT - 1) {
         if
         :: position_of[other_node] == NO_POSITION -> clear_node(other_node)
         :: else
         fi
       }
       skip /* spin cannot end a d_step with a loop */
     }
  :: d_step {
       entry_after[log_size] != 0 ->
       assert(!is_deleted);
       /* A member that changes its position replaces one fragment by another. */
       for (other_node : (has_wiped || move_count == 2 -> NODE_COUNT : 0) .. NODE_COUNT) {
         records = RECORDS_WITHOUT(other_node);
         assert(IS_READABLE(records))
       }
       skip
     }
  od
}
