/*
 * Write ownership together with file locks. Two hosts keep one file open for writing, and each
 * increments a counter in it under an exclusive lock, as SQLite does. An owner that holds no lock
 * yields when the other host asks. A release can be delayed, and can arrive again later.
 *
 * Checked: a lock holder reads every earlier increment; the shard never refuses a journaled
 * record; at most one host accepts writes; both hosts finish. Each BUG_ macro removes one rule.
 */

#define HOST_COUNT 2
#define ROUND_COUNT 3
#define NO_HOST 255

mtype = { UNOWNED, OWNED, DRAINING, RELEASING };

/* The metadata shard. */
byte owner = NO_HOST;
byte generation;
byte committed_value;
byte lock_holder = NO_HOST;

/* The hosts. */
mtype state[HOST_COUNT] = UNOWNED;
byte owned_generation[HOST_COUNT];
byte cached_value[HOST_COUNT];
bool has_record[HOST_COUNT];
bool has_lock[HOST_COUNT];
bool is_in_transition[HOST_COUNT];

/* Messages. A generation of 0 means that there is none. */
bool is_recalled[HOST_COUNT];
byte sent_release[HOST_COUNT];
byte repeated_release[HOST_COUNT];

byte increment_count;
byte finished_count;

inline apply_release(released_generation) {
  if
#ifdef BUG_NO_GENERATION_CHECK
  :: owner == host -> owner = NO_HOST
#else
  :: owner == host && generation == released_generation -> owner = NO_HOST
#endif
  :: else
  fi
}

/* A read first makes a live owner commit its records. */
inline revalidate_cache() {
  if
  :: state[host] == OWNED || state[host] == DRAINING
  :: atomic {
#ifdef BUG_READ_WITHOUT_RECALL
       state[host] == UNOWNED ->
#else
       state[host] == UNOWNED && !has_record[1 - host] ->
#endif
       cached_value[host] = committed_value
     }
  fi
}

inline acquire_ownership() {
#ifndef BUG_ACQUIRE_BEFORE_RELEASE_REPLY
  atomic { !is_in_transition[host] -> is_in_transition[host] = true };
#endif
  do
  :: atomic { owner == 1 - host && !is_recalled[1 - host] -> is_recalled[1 - host] = true }
  :: atomic { owner == NO_HOST -> owner = host; generation++; granted = generation }; break
  :: atomic { owner == host -> granted = generation }; break
  od
}

inline write_counter() {
  assert(state[1 - host] != OWNED);
  increment_count++;
  cached_value[host] = increment_count;
  has_record[host] = true
}

proctype run_application(byte host) {
  byte round, granted;
  for (round : 1 .. ROUND_COUNT) {
    atomic { lock_holder == NO_HOST -> lock_holder = host };
    has_lock[host] = true;
    if
    :: true ->
#ifndef BUG_NO_REVALIDATION_AT_LOCK
       revalidate_cache();
#endif
       assert(cached_value[host] == increment_count)
    :: true /* A write with no read before it. */
    fi;
    if
    :: atomic { state[host] == OWNED -> write_counter() }
    :: state[host] != OWNED ->
       acquire_ownership();
       atomic {
         state[host] = OWNED;
         owned_generation[host] = granted;
         is_in_transition[host] = false;
         write_counter()
       }
    fi;
    lock_holder = NO_HOST;
    has_lock[host] = false
  };
  finished_count++
}

proctype answer_recalls(byte host) {
end:
  do
  :: atomic {
       is_recalled[host] && state[host] == OWNED && !has_lock[host] && !is_in_transition[host] ->
       is_in_transition[host] = true;
#ifndef BUG_WRITE_DURING_RELEASE
       state[host] = DRAINING
#endif
     };
    atomic {
#ifndef BUG_RELEASE_BEFORE_DRAIN
      !has_record[host] ->
#endif
#ifndef BUG_WRITE_DURING_RELEASE
      state[host] = RELEASING;
#endif
      sent_release[host] = owned_generation[host]
    };
    atomic {
      sent_release[host] == 0 ->
      state[host] = UNOWNED;
      is_recalled[host] = false;
      is_in_transition[host] = false
    }
  od
}

proctype deliver_messages(byte host) {
end:
  do
  :: atomic {
       has_record[host] ->
       assert(owner == host && generation == owned_generation[host]);
       committed_value = cached_value[host];
       has_record[host] = false
     }
  :: atomic {
       sent_release[host] != 0 ->
       apply_release(sent_release[host]);
       repeated_release[host] = sent_release[host];
       sent_release[host] = 0
     }
  :: atomic {
       repeated_release[host] != 0 ->
       apply_release(repeated_release[host]);
       repeated_release[host] = 0
     }
  od
}

init {
  byte host;
  atomic {
    for (host : 0 .. HOST_COUNT - 1) {
      run run_application(host);
#ifndef BUG_NO_YIELD
      run answer_recalls(host);
#endif
      run deliver_messages(host)
    }
  };
  timeout -> assert(finished_count == HOST_COUNT && committed_value == HOST_COUNT * ROUND_COUNT)
}
