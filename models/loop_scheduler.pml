/* The wakeups of src/io/loop_scheduler.cc and linux_event_loop.cc, with two
 * loops and two threads. Other threads post callbacks, descriptors have events,
 * and a callback may post to the other loop. An atomic block holds the mutex.
 * Once no thread can continue, no work may remain. The watchdog is omitted: it
 * only shortens delays.
 * Each BUG_* macro removes one rule, and must produce a violation. */
#define COUNT 2
mtype = { IDLE, READY, RUNNING };

mtype state[COUNT] = IDLE;
bool is_sleeping[COUNT] = true;
bool has_work[COUNT], has_edge[COUNT], is_notified[COUNT];
bool has_poller, has_interrupt, is_wakeup_pending;
byte running_count, parked_count, unparked_count;
byte running_limit = 1;
byte follow_up_count = 1;

#define HAS_READY_LOOP (state[0] == READY || state[1] == READY)
#define HAS_EVENT (has_interrupt || has_edge[0] || has_edge[1])

inline notify_loop(index) {
  is_notified[index] = true;
  state[index] = (state[index] == IDLE -> READY : state[index])
}

inline wake_thread() {
  if
  :: !is_wakeup_pending && running_count < running_limit && has_poller ->
    is_wakeup_pending = true; has_interrupt = true
  :: !is_wakeup_pending && running_count < running_limit && !has_poller && parked_count > 0 ->
    is_wakeup_pending = true; parked_count--; unparked_count++
  :: else
  fi
}

inline take_events() {
  edges = has_edge[0] + 2 * has_edge[1] + 4 * has_interrupt;
  has_edge[0] = false; has_edge[1] = false; has_interrupt = false
}

inline handle_events() {
  if :: edges & 1 -> notify_loop(0) :: else fi;
  if :: edges & 2 -> notify_loop(1) :: else fi;
#ifndef BUG_TAKEN_INTERRUPT_STAYS_PENDING
  is_wakeup_pending = is_wakeup_pending && !(edges & 4);
#endif
  edges = 0
}

inline post_callback(index, wakes_thread) {
  has_work[index] = true;
  atomic { was_sleeping = is_sleeping[index]; is_sleeping[index] = false }
  atomic {
    if :: was_sleeping -> notify_loop(index) :: else fi;
    if :: was_sleeping && wakes_thread -> wake_thread() :: else fi;
    was_sleeping = false
  }
}

active [COUNT] proctype Thread() {
  byte loop, edges;
  bool is_busy, was_sleeping;
  do
  :: atomic {
      if :: state[0] == READY -> loop = 0 :: state[1] == READY -> loop = 1 fi;
      state[loop] = RUNNING; is_notified[loop] = false; running_count++;
      if :: HAS_READY_LOOP -> wake_thread() :: true fi
    }
    is_sleeping[loop] = false;
    has_work[loop] = false;
    if
    :: atomic { follow_up_count > 0 -> follow_up_count-- }; post_callback(1 - loop, false)
    :: true
    fi;
    is_sleeping[loop] = true;
#ifndef BUG_NO_CHECK_BEFORE_SLEEP
    is_busy = has_work[loop];
#endif
    if :: !has_poller -> atomic { take_events() } :: true fi;
    atomic {
      handle_events();
      state[loop] = IDLE;
#ifndef BUG_NOTIFICATION_DURING_SLICE_IS_LOST
      is_busy = is_busy || is_notified[loop];
#endif
      if :: is_busy -> notify_loop(loop) :: else fi;
      is_busy = false; loop = 0; running_count--;
      if :: running_limit = 1 :: running_limit = 2 fi
    }
  :: atomic { !HAS_READY_LOOP && !has_poller && running_count < running_limit -> has_poller = true }
end_poll:
    atomic { HAS_EVENT -> take_events() }
    atomic { handle_events(); has_poller = false; is_wakeup_pending = false }
  :: atomic { !HAS_READY_LOOP && (has_poller || running_count >= running_limit) -> parked_count++ }
end_park:
    atomic { unparked_count > 0 -> unparked_count--; is_wakeup_pending = false }
  od
}

active proctype OtherThreads() {
  byte step, loop;
  bool was_sleeping;
  for (step : 1 .. 3) {
    if :: loop = 0 :: loop = 1 fi;
    if
    :: post_callback(loop, true)
    :: atomic { has_work[loop] = true; has_edge[loop] = true }
    fi
  }
  timeout -> assert(!has_work[0] && !has_work[1])
}
