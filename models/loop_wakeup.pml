/* The wakeup protocol of src/io/linux_event_loop.cc for one loop, its own
 * thread, and other threads that each post a callback. A poster wakes the
 * loop's thread or runs the loop itself. A callback may post another one or
 * add a timer. Once no thread can continue, no callback or timer may remain.
 * Each BUG_* macro removes one rule, and must produce a violation. */
#define POSTER_COUNT 2

bool is_locked = true;
bool is_in_blocking_wait, is_sleeping;
bool has_remote_callbacks, has_local_callbacks;
bool has_timer, is_timer_armed, is_timer_expired;
bool has_event; /* An edge of the eventfd or the timerfd. */
byte follow_up_count = 2;

inline run_callbacks() {
  atomic {
    if
    :: follow_up_count > 0 && has_remote_callbacks ->
      follow_up_count--;
      if
      :: has_local_callbacks = true
      :: has_local_callbacks = false; has_timer = true
      fi
    :: has_local_callbacks = false
    fi;
    has_remote_callbacks = false
  }
}

inline wake_thread() {
  atomic { was_sleeping = is_sleeping; is_sleeping = false }
  has_event = has_event || was_sleeping
}

active proctype LoopThread() {
  bool can_sleep;
  do
  :: run_callbacks();
    can_sleep = !has_local_callbacks && !has_remote_callbacks;
    if
    :: can_sleep ->
      is_timer_armed = has_timer;
      is_in_blocking_wait = true;
      is_locked = false;
      is_sleeping = true;
      if
#ifndef BUG_NO_CHECK_BEFORE_SLEEP
      :: has_remote_callbacks
#endif
      :: else ->
end:    has_event
      fi;
      has_event = false;
      atomic { !is_locked -> is_locked = true }
      is_in_blocking_wait = false;
      is_sleeping = false
    :: else -> has_event = false
    fi;
    atomic {
      if
      :: is_timer_expired -> is_timer_expired = false; is_timer_armed = false; has_timer = false
      :: else
      fi
    }
  od
}

active [POSTER_COUNT] proctype Poster() {
  bool was_sleeping, owns_lock, is_idle;
  has_remote_callbacks = true;
  if
  :: !is_sleeping
  :: is_sleeping -> wake_thread()
  :: is_sleeping -> /* RunDeferredLoop, on this thread or a delegate. */
    if
    :: has_remote_callbacks -> atomic { was_sleeping = is_sleeping; is_sleeping = false }
    :: else
    fi;
    if
    :: was_sleeping ->
      atomic { owns_lock = !is_locked; is_locked = true }
      if
      :: owns_lock && is_in_blocking_wait ->
        run_callbacks();
#ifndef BUG_POSTER_ARMS_NO_TIMER
        is_timer_armed = has_timer;
#endif
        is_idle = !has_local_callbacks && !has_remote_callbacks
      :: else
      fi;
      is_locked = is_locked && !owns_lock;
      is_sleeping = true;
      if
#ifndef BUG_POSTER_LEAVES_CALLBACKS
      :: !is_idle -> wake_thread()
#endif
#ifndef BUG_NO_CHECK_AFTER_SHARED_RUN
      :: has_remote_callbacks -> wake_thread()
#endif
      :: else
      fi
    :: else
    fi
  fi
}

active proctype Kernel() {
end:
  do
  :: atomic { is_timer_armed && !is_timer_expired -> is_timer_expired = true; has_event = true }
  :: timeout -> assert(!has_remote_callbacks && !has_local_callbacks && !has_timer); break
  od
}
