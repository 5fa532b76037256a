/* `confirm-disk --accept-data-loss` (docs/development/consensus.md) for three voters. Nodes 0 and
 * 1 have damaged disks, and the survivor has the only log. The operator confirms either node at any
 * time and any number of times. The survivor responds after any delay, and not at all until it has
 * applied a split that it may have missed. It may also stop and start again.
 * Each BUG_* macro removes one rule, and must produce a violation. */
#define MAX_STOP_COUNT 2

/* The survivor. */
bool is_running = true;
bool has_split;
byte stop_count;

/* The damaged nodes. */
bool is_recovering[2] = true; /* in the first recovery */
bool has_recovery[2] = true;  /* that one, or a refresh of the vote floor */
bool has_response[2];         /* of the survivor, to the running recovery */
bool has_floor[2];            /* it votes only for the survivor's log */
byte loss_count[2];

/* History for the assertions. */
bool was_given_up; /* a confirmation took effect while the survivor was down */

#define IS_AWAITING_PEERS (is_recovering[self] || has_floor[self])
#define IS_FLOOR_REAFFIRMED (!is_recovering[self] && has_response[self])

#if defined(BUG_OVERRIDE_RUNNING_NODE)
#define AWAITS_SURVIVOR false
#elif defined(BUG_AWAIT_ONLY_IN_REFRESH)
#define AWAITS_SURVIVOR (is_running && !has_response[self] && !is_recovering[self])
#elif defined(BUG_AWAIT_ONLY_OPEN_REPLICA)
#define AWAITS_SURVIVOR (is_running && !has_response[self] && has_split)
#else
#define AWAITS_SURVIVOR (is_running && !has_response[self])
#endif

#ifdef BUG_CONFIRM_REAFFIRMED_FLOOR
#define CAN_CONFIRM (has_recovery[self] && IS_AWAITING_PEERS)
#else
#define CAN_CONFIRM (has_recovery[self] && IS_AWAITING_PEERS && !IS_FLOOR_REAFFIRMED)
#endif

active [2] proctype run_damaged_node() {
  byte self = _pid, peer = 1 - _pid;
end:
  do
  :: d_step { /* Receive the survivor's response. */
      has_recovery[self] && is_running && has_split -> has_response[self] = true
    }
  :: d_step { /* Finish a recovery that needs no operator, because the peer counts as intact. */
      has_recovery[self] && has_response[self] && !is_recovering[peer] && !has_floor[peer] ->
      has_floor[self] = true;
      is_recovering[self] = false;
      has_recovery[self] = false;
      has_response[self] = false
    }
  :: d_step { /* Refresh the vote floor. */
      !has_recovery[self] && has_floor[self] -> has_recovery[self] = true
    }
  :: d_step { /* Forget the response of a silent reporter. */
      IS_FLOOR_REAFFIRMED && !is_running -> has_response[self] = false
    }
  :: d_step { /* Confirm the disk. */
      CAN_CONFIRM && !AWAITS_SURVIVOR ->
      was_given_up = was_given_up || !is_running;
      loss_count[self]++;
      /* A further loss would outdate the survivor's campaign, so it must give up the floor. */
      assert(loss_count[self] == 1 || !has_response[self]);
      has_floor[self] = has_response[self];
      is_recovering[self] = false;
      has_recovery[self] = false;
      has_response[self] = false
    }
  :: d_step { /* Win an election with an empty log and the vote of the peer. */
      !IS_AWAITING_PEERS && !is_recovering[peer] && !has_floor[peer] -> assert(was_given_up)
    }
  od
}

active proctype run_survivor() {
end:
  do
  :: d_step { is_running && !has_split -> has_split = true }
  :: d_step { is_running && stop_count < MAX_STOP_COUNT -> is_running = false; stop_count++ }
  :: d_step { !is_running -> is_running = true }
  od
}
