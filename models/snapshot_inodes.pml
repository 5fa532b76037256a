/* The versions of one inode under four snapshots, which are deleted in any order. The inode is
 * created once, and records the time of its last change. Time counts the snapshots taken so far, so
 * a value with time T precedes the cuts of the snapshots above T. Each atomic block is one command.
 * Each BUG_* macro removes one rule; models/check expects a violation for each. */
#define SNAPSHOT_COUNT 4
#define LIMIT (SNAPSHOT_COUNT + 1)
#define ABSENT 0
#define UNUSED 0
#define RETAINED 1
#define DELETING 2
#define DELETED 3
#define IS_IN_SNAPSHOT(value, time, number) (value != ABSENT && time < number)

byte live_value, live_time;
bool is_removed;
byte version[LIMIT], version_time[LIMIT];
byte state[LIMIT];
byte expected[LIMIT];
byte last_number;
byte index, other, base, found, found_time;

/* Sets base to the newest retained snapshot below `end`, or 0. */
inline find_base(end) {
  base = 0;
  for (index : 1 .. SNAPSHOT_COUNT) {
    if :: index < end && state[index] == RETAINED -> base = index :: else fi
  }
}

inline save_version(value, time) {
  assert(version[base] == ABSENT);
  version[base] = value;
  version_time[base] = time
}

inline write_inode(value) {
  find_base(LIMIT);
  if
  :: IS_IN_SNAPSHOT(live_value, live_time, base) -> save_version(live_value, live_time)
  :: else
  fi;
  live_value = value;
#ifndef BUG_CHANGE_KEEPS_TIME
  live_time = last_number;
#endif
  is_removed = (value == ABSENT)
}

inline merge_version(number) {
  find_base(number);
  if
#ifdef BUG_MERGE_IGNORES_TIME
  :: base != 0 && version[number] != ABSENT && version[base] == ABSENT ->
#else
  :: IS_IN_SNAPSHOT(version[number], version_time[number], base) ->
#endif
     save_version(version[number], version_time[number])
  :: else
  fi;
  version[number] = ABSENT;
  version_time[number] = 0;
  state[number] = DELETED
}

inline check_snapshots() {
  for (other : 1 .. SNAPSHOT_COUNT) {
    if
    :: state[other] == RETAINED ->
       found = live_value;
       found_time = live_time;
       index = SNAPSHOT_COUNT;
       do
       :: index < other -> break
       :: else ->
          if
          :: version[index] != ABSENT -> found = version[index]; found_time = version_time[index]
          :: else
          fi;
          index--
       od;
       assert(expected[other] == (IS_IN_SNAPSHOT(found, found_time, other) -> found : ABSENT));
       /* A snapshot retains no value that it does not show. */
       assert(version[other] == ABSENT || version[other] == expected[other])
    :: else
    fi
  }
  index = 0; other = 0; base = 0; found = 0; found_time = 0
}

active proctype apply_commands() {
  byte choice;
  do
  :: atomic {
       if
       :: !is_removed -> select (choice : 0 .. 2); write_inode(choice)
       :: last_number < SNAPSHOT_COUNT ->
          last_number++;
          state[last_number] = RETAINED;
          expected[last_number] = live_value
       :: select (choice : 1 .. SNAPSHOT_COUNT);
          if
          :: state[choice] == RETAINED -> state[choice] = DELETING; expected[choice] = ABSENT
          :: state[choice] == DELETING -> merge_version(choice)
          :: else
          fi
       fi;
       choice = 0;
       check_snapshots()
     }
  od
}
