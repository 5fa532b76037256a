/* The set of nodes that a restarted replica must ask (docs/development/consensus.md).
 *
 * One log holds a sequence of membership changes among five nodes. Each change
 * moves at most one voter, promotes only learners, and follows the commit of
 * the previous one. Nodes hold any prefix of the log, and know of its last
 * commit or not. Node 0 then returns with any earlier prefix and recovers. If
 * it is still a voter, its vote floor must cover every committed entry, or it
 * must know that it may have been the sole voter. One of two voters is removed
 * only after an announcement, which lists it as a learner too. Promotions
 * commit as in release 0.3.0, which needs fewer voters than later ones.
 * Elections are in raft_restart.pml. A sole voter also asks the nodes of the
 * shard map, which only tests/unit/raft/fork_test.cc checks.
 * Each BUG_* macro removes one rule, and must produce a violation. */
#define NODE_COUNT 5
#define MAX_INDEX 5

#define BIT(node) (1 << (node))
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4))

byte voters[MAX_INDEX + 1];
byte learners[MAX_INDEX + 1];
byte last_index, commit_index;
byte held_index[NODE_COUNT];

byte responded = BIT(0);
byte reported_indexes; /* a bit for each membership that a response names */
byte newest_committed;
byte vote_floor;
bool may_be_sole_voter;

hidden byte i, set;

inline append_membership(new_voters, new_learners) {
  voters[last_index + 1] = new_voters;
  learners[last_index + 1] = new_learners;
  last_index++
}

inline add_response(node) {
  responded = responded | BIT(node);
  reported_indexes = reported_indexes | BIT(held_index[node]);
  if
  :: held_index[node] <= commit_index -> known_commit = held_index[node]
  :: held_index[node] > 0 -> known_commit = held_index[node] - 1
  fi;
  reported_indexes = reported_indexes | BIT(known_commit);
  newest_committed = (known_commit > newest_committed -> known_commit : newest_committed);
  known_commit = 0
}

inline find_awaited_nodes() {
  may_be_sole_voter = false;
  for (i : newest_committed .. MAX_INDEX) {
    if
    :: reported_indexes & BIT(i) ->
      set = voters[i];
      may_be_sole_voter = may_be_sole_voter || (set & ~learners[i]) == BIT(0);
#ifndef BUG_NEVER_ASK_LEARNERS
      set = (COUNT(set) <= 2 && (set & BIT(0)) -> set | learners[i] : set);
#endif
      awaited = awaited | (set & ~responded)
    :: else
    fi
  }
  skip
}

active proctype run_group() {
  byte node, known_commit, awaited;
  voters[0] = 7;
  do
  :: atomic {
      select(node : 0 .. 4);
      if
      :: held_index[node] < last_index &&
          ((voters[last_index] | learners[last_index]) & BIT(node)) ->
        held_index[node] = last_index
      :: commit_index == last_index && last_index < MAX_INDEX ->
        if
        :: learners[last_index] & BIT(node) ->
          append_membership(voters[last_index] | BIT(node), learners[last_index] - BIT(node))
        :: (voters[last_index] & BIT(node)) && COUNT(voters[last_index]) > 2 ->
          append_membership(voters[last_index] - BIT(node), learners[last_index])
        :: (voters[last_index] & BIT(node)) && COUNT(voters[last_index]) == 2 ->
#ifndef BUG_NO_ANNOUNCEMENT
          if
          :: learners[last_index] != BIT(node) -> append_membership(voters[last_index], BIT(node))
          :: else -> append_membership(voters[last_index] - BIT(node), 0)
          fi
#else
          append_membership(voters[last_index] - BIT(node), 0)
#endif
        :: !(voters[last_index] & BIT(node)) ->
          append_membership(voters[last_index], learners[last_index] ^ BIT(node))
        :: else
        fi
      :: else
      fi;
      node = 0
    }
  :: d_step {
      set = 0;
      for (i : 0 .. NODE_COUNT - 1) { set = set | ((held_index[i] == last_index) << i) }
      set = set & voters[last_index];
      commit_index = (2 * COUNT(set) > COUNT(voters[last_index]) -> last_index : commit_index)
    }
  :: voters[commit_index] & BIT(0) -> break
  od;

  atomic {
    do
    :: held_index[0] > 0 -> held_index[0]--
    :: break
    od;
    add_response(0);
    do
    :: d_step { awaited = 0; find_awaited_nodes() };
      if
      :: awaited == 0 -> break
      :: else
      fi;
      node = 1;
      do
      :: awaited & BIT(node) -> break
      :: else -> node++
      od;
#ifdef BUG_USE_OWN_MEMBERSHIP
      responded = responded | BIT(node);
#else
      add_response(node);
#endif
      vote_floor = (held_index[node] > vote_floor -> held_index[node] : vote_floor)
    od;
    assert(vote_floor >= commit_index || may_be_sole_voter)
  }
}
