/* The restart rule of docs/development/consensus.md for three fixed voters. Node 0 is
 * restored once to any earlier state of its disk, the empty one included. Any
 * node may also lose power once. A leader replicates entries before its own
 * sync. A vote or acknowledgement may be counted any time after it was given,
 * which stands for messages in flight.
 * Each BUG_* macro removes one rule, and must produce a violation. */
#define NODE_COUNT 3
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#define MAX_LENGTH 2
#define ALL_NODES 7

#define BIT(node) (1 << (node))
#define IS_MAJORITY(nodes) ((nodes) == 3 || (nodes) >= 5)
#define ENTRY(node, index) log[(node) * MAX_LENGTH + (index)]
#define POSITION(node, count) ((count) == 0 -> 0 : ENTRY(node, (count) - 1) * 4 + (count))
#define HOLDS(node, count) (synced_length[node] >= count && ENTRY(node, count - 1) == term[self])
#define LAST(node) POSITION(node, length[node])

mtype = { follower, candidate, leader };

/* Durable, except for the entries after synced_length. */
byte term[NODE_COUNT];
bool has_voted[NODE_COUNT];
byte log[NODE_COUNT * MAX_LENGTH]; /* the term of each entry */
byte length[NODE_COUNT];
byte synced_length[NODE_COUNT];

/* Volatile. */
mtype role[NODE_COUNT] = follower;
byte votes[NODE_COUNT];
byte match[NODE_COUNT * NODE_COUNT];
byte awaited[NODE_COUNT]; /* not 0 while the node recovers */
byte reported_term[NODE_COUNT];
byte vote_floor[NODE_COUNT];

byte backup_term, backup_length, backup_log[MAX_LENGTH];
bool backup_has_voted;
bool has_backup, has_restored, has_lost_power;

/* History for the assertions. */
bool elected[MAX_TERM + 1];
byte committed[MAX_LENGTH];
byte commit_term[MAX_LENGTH];
byte uninformed; /* the nodes that node 0 has not asked since the restore */

hidden byte i;

inline become_follower(node) {
  role[node] = follower;
  votes[node] = 0;
  for (i : 0 .. NODE_COUNT - 1) { match[node * NODE_COUNT + i] = 0 }
}

inline observe_term(node, new_term) {
  if
  :: new_term > term[node] ->
    term[node] = new_term;
    has_voted[node] = false;
    become_follower(node)
  :: else
  fi
}

inline restart_node(node) {
  become_follower(node);
  length[node] = synced_length[node];
  for (i : length[node] .. MAX_LENGTH - 1) { ENTRY(node, i) = 0 }
  vote_floor[node] = 0;
  reported_term[node] = 0;
#ifndef BUG_NO_RECOVERY
  awaited[node] = ALL_NODES - BIT(node)
#endif
}

inline request_vote(peer) {
  role[self] == candidate && awaited[peer] == 0 &&
    (term[peer] < term[self] || (term[peer] == term[self] && !has_voted[peer])) ->
  observe_term(peer, term[self]);
  if
  :: LAST(self) >= LAST(peer) && LAST(self) >= vote_floor[peer] ->
    has_voted[peer] = true;
    votes[self] = votes[self] | BIT(peer)
  :: else
  fi
}

/* A recovering follower accepts entries, but its acknowledgement does not count. */
inline replicate_log(peer) {
  role[self] == leader && term[peer] <= term[self] &&
    match[self * NODE_COUNT + peer] < length[self] ->
  observe_term(peer, term[self]);
  become_follower(peer);
  if
  :: ENTRY(peer, length[self] - 1) != term[self] ->
    for (i : 0 .. MAX_LENGTH - 1) { ENTRY(peer, i) = ENTRY(self, i) }
    length[peer] = length[self];
    synced_length[peer] = length[self]
  :: else
  fi;
#ifdef BUG_ACKNOWLEDGE_WHILE_RECOVERING
  match[self * NODE_COUNT + peer] = length[self]
#else
  match[self * NODE_COUNT + peer] = (awaited[peer] == 0 -> length[self] : 0)
#endif
}

inline request_recovery(peer) {
  awaited[self] & BIT(peer) ->
  uninformed = (self == 0 -> uninformed & ~BIT(peer) : uninformed);
  synced_length[peer] = length[peer];
  votes[peer] = votes[peer] & ~BIT(self);
#ifndef BUG_KEEP_MATCH_INDEX
  match[peer * NODE_COUNT + self] = 0;
#endif
#ifndef BUG_NO_VOTE_FLOOR
  vote_floor[self] = (LAST(peer) > vote_floor[self] -> LAST(peer) : vote_floor[self]);
#endif
#ifndef BUG_IGNORE_REPORTED_TERM
  reported_term[self] = (term[peer] > reported_term[self] -> term[peer] : reported_term[self]);
#endif
#ifdef BUG_ASK_MAJORITY_ONLY
  awaited[self] = 0;
#else
  awaited[self] = awaited[self] - BIT(peer);
#endif
  if
  :: awaited[self] == 0 ->
    observe_term(self, reported_term[self]);
    reported_term[self] = 0;
#ifndef BUG_VOTE_IN_REPORTED_TERM
    has_voted[self] = true
#endif
  :: else
  fi
}

inline commit_entries(count) {
  role[self] == leader && length[self] >= count && ENTRY(self, count - 1) == term[self] &&
    (synced_length[self] >= count) + (match[self * NODE_COUNT + left] >= count) +
    (match[self * NODE_COUNT + right] >= count) >= 2 ->
  /* A majority holds the entry, unless the leader cannot know of the restore yet. */
  assert((uninformed & BIT(self)) || HOLDS(0, count) + HOLDS(1, count) + HOLDS(2, count) >= 2);
  for (i : 0 .. count - 1) {
    if
    :: committed[i] == 0 -> committed[i] = ENTRY(self, i); commit_term[i] = term[self]
    :: else -> assert(committed[i] == ENTRY(self, i))
    fi
  }
  skip
}

active [NODE_COUNT] proctype run_node() {
  byte self = _pid, left = (_pid + 1) % NODE_COUNT, right = (_pid + 2) % NODE_COUNT;
end:
  do
  :: d_step { /* Campaign. */
      awaited[self] == 0 && LAST(self) >= vote_floor[self] && term[self] < MAX_TERM ->
      become_follower(self);
      term[self]++;
      has_voted[self] = true;
      synced_length[self] = length[self];
      role[self] = candidate;
      votes[self] = BIT(self)
    }
  :: d_step { /* Win the election. */
      role[self] == candidate && IS_MAJORITY(votes[self]) ->
      assert(!elected[term[self]]);
      for (i : 0 .. MAX_LENGTH - 1) {
        assert(committed[i] == 0 || commit_term[i] > term[self] || ENTRY(self, i) == committed[i])
      }
      elected[term[self]] = true;
      role[self] = leader;
      votes[self] = 0
    }
  :: d_step { /* Propose. */
      role[self] == leader && length[self] < MAX_LENGTH ->
      ENTRY(self, length[self]) = term[self];
      length[self]++
    }
  :: d_step { synced_length[self] < length[self] -> synced_length[self] = length[self] }
  :: d_step { request_vote(left) }
  :: d_step { request_vote(right) }
  :: d_step { replicate_log(left) }
  :: d_step { replicate_log(right) }
  :: d_step { request_recovery(left) }
  :: d_step { request_recovery(right) }
  :: d_step { commit_entries(1) }
  :: d_step { commit_entries(2) }
  :: d_step { !has_lost_power -> has_lost_power = true; restart_node(self) }
  :: d_step { /* Copy the disk. */
      self == 0 && !has_backup ->
      for (i : 0 .. synced_length[0] - 1) { backup_log[i] = ENTRY(0, i) }
      has_backup = true;
      backup_term = term[0];
      backup_has_voted = has_voted[0];
      backup_length = synced_length[0]
    }
  :: d_step { /* Restore the copy. */
      self == 0 && has_backup && !has_restored ->
      for (i : 0 .. MAX_LENGTH - 1) { ENTRY(0, i) = backup_log[i]; backup_log[i] = 0 }
      has_restored = true;
      uninformed = ALL_NODES - BIT(0);
      term[0] = backup_term;
      has_voted[0] = backup_has_voted;
      synced_length[0] = backup_length;
      backup_term = 0;
      backup_has_voted = false;
      backup_length = 0;
      restart_node(0)
    }
  od
}
