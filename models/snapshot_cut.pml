/* The cut of one snapshot over three metadata shards, with one two-phase commit, one chain of
 * dependent requests and one host journal. Each atomic block is one Raft commit or one host step.
 * A leader's delay is not modelled: it may end at any time, by its timeout or by an election, so
 * safety must follow from is_violated alone. Rows and replicas are not modelled.
 * Each BUG_* macro removes one rule; models/check expects a violation for each. */
#define SHARD_COUNT 3
#define IDLE 0
#define DRAINING 1
#define HOLDING 2
#define ENDED 3

#define COORDINATOR_STEP 0
#define PARTICIPANT_STEP 1
#define FIRST_REQUEST 2
#define SECOND_REQUEST 3
#define SYNCED_RECORD 4
#define REQUEST_AFTER_SYNC 5
#define CHANGE_COUNT 6

byte phase[SHARD_COUNT];
bool is_violated[SHARD_COUNT];
bool is_drained[SHARD_COUNT];
bool is_in_snapshot[CHANGE_COUNT];
bool has_undelivered_commit; /* on shard 0 */

bool is_write_through;
bool has_host_confirmed; /* the host has drained, and no later sync has timed out */
bool has_host_timed_out;
bool is_record_journaled;
bool is_record_committed;
bool has_sync_returned;
bool was_synced_before_start;

inline apply_change(shard, change) {
  is_in_snapshot[change] = phase[shard] < HOLDING;
#ifndef BUG_TRUSTS_DELAY
  is_violated[shard] = is_violated[shard] || phase[shard] == HOLDING
#endif
}

active proctype run_transaction() {
  atomic {
    apply_change(0, COORDINATOR_STEP);
#ifndef BUG_DECISION_WHILE_DRAINING
    is_violated[0] = is_violated[0] || phase[0] == DRAINING;
#endif
    has_undelivered_commit = true
  }
  atomic { apply_change(1, PARTICIPANT_STEP) }
  has_undelivered_commit = false
}

active proctype send_dependent_requests() {
  atomic { apply_change(1, FIRST_REQUEST) }
  atomic { apply_change(2, SECOND_REQUEST) }
}

/* write, fsync, and then create or unlink in a shared directory of the same shard. */
active proctype run_application() {
  is_record_journaled = true;
  atomic {
    if
    :: !is_write_through || is_record_committed
    :: is_write_through && !is_record_committed ->
#ifndef BUG_UNREPORTED_TIMEOUT
       has_host_timed_out = true
#else
       skip
#endif
    fi;
    has_sync_returned = true
  }
  atomic { apply_change(2, REQUEST_AFTER_SYNC) }
}

active proctype commit_record() {
end:
  atomic { is_record_journaled -> apply_change(2, SYNCED_RECORD); is_record_committed = true }
}

#define ARE_ALL_DRAINED (is_drained[0] && is_drained[1] && is_drained[2])
#define HAVE_ALL_REACHED(value) (phase[0] >= value && phase[1] >= value && phase[2] >= value)

proctype run_shard_rounds(byte shard) {
  phase[shard] = DRAINING;
#ifndef BUG_UNDELIVERED_COMMIT
  shard != 0 || !has_undelivered_commit;
#endif
  is_drained[shard] = true;
  ARE_ALL_DRAINED; /* Safety does not need this wait; without it, a delayed Resolve fails the cut. */
  phase[shard] = HOLDING;
#ifndef BUG_END_BEFORE_ALL_CUTS
  HAVE_ALL_REACHED(HOLDING);
#endif
  phase[shard] = ENDED
}

active proctype take_snapshot() {
  atomic {
    was_synced_before_start = has_sync_returned;
#ifndef BUG_DRAIN_WITHOUT_WRITE_THROUGH
    is_write_through = true
#endif
  }
  if
#ifndef BUG_WRITE_THROUGH_WITHOUT_DRAIN
  :: !was_synced_before_start || is_record_committed -> has_host_confirmed = true
#else
  :: has_host_confirmed = true
#endif
  :: skip /* The host is silent. */
  fi;
  atomic { run run_shard_rounds(0); run run_shard_rounds(1); run run_shard_rounds(2) }
#ifndef BUG_WRITE_THROUGH_ENDS_BEFORE_ALL_CUTS
  HAVE_ALL_REACHED(HOLDING);
#endif
  is_write_through = false;
  HAVE_ALL_REACHED(ENDED);
  atomic {
    if
    :: !is_violated[0] && !is_violated[1] && !is_violated[2] ->
       assert(is_in_snapshot[COORDINATOR_STEP] == is_in_snapshot[PARTICIPANT_STEP]);
       assert(!is_in_snapshot[SECOND_REQUEST] || is_in_snapshot[FIRST_REQUEST]);
       assert(!has_host_confirmed || has_host_timed_out || is_in_snapshot[SYNCED_RECORD] ||
              !(is_in_snapshot[REQUEST_AFTER_SYNC] || was_synced_before_start))
    :: else
    fi
  }
}
