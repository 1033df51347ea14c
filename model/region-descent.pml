/*
 * A follower of two shards and a catalog, whose leader's bucket may be put back from a backup (P6). journal/descent.md describes it.
 *
 * Each of the three is a history of numbered states. A state is the set of changes that led to it, as a bit mask, and each start of the
 * leader's processes is a new author. The follower reads and applies in separate steps, and each part by itself. Each BREAK_ flag removes
 * one rule.
 */
#define PARTS   3
#define CHANGES 3
#define STARTS  3

#define includes(a, b) (((a) & (b)) == (b))

typedef History { byte number; byte holds; byte authors[CHANGES + 1] }
History leader[PARTS], backup[PARTS];
byte author = 1, changes;
bool backedUp, restored;

/* What the follower has of each part, and what it has read. */
byte number[PARTS], by[PARTS], holds[PARTS];
bool paused;

#define copy(from, to) \
  for (p : 0 .. PARTS - 1) { \
    to[p].number = from[p].number; to[p].holds = from[p].holds; \
    for (n : 0 .. CHANGES) { to[p].authors[n] = from[p].authors[n] } \
  } \
  p = 0; n = 0

inline change(part) {
  leader[part].number++; leader[part].authors[leader[part].number] = author;
  leader[part].holds = leader[part].holds | (1 << changes); changes++
}

active proctype Leader() {
  byte p, n;
  do
  :: d_step { changes < CHANGES -> change(0) }
  :: d_step { changes < CHANGES -> change(1) }
  :: d_step { changes < CHANGES -> change(2) }
  :: d_step { author < STARTS - !restored -> author++ }
  :: d_step { !backedUp -> backedUp = true; copy(leader, backup) }
  :: d_step {
       backedUp && !restored -> restored = true; copy(backup, leader);
#ifndef BREAK_RESTART_KEEPS_ITS_AUTHOR
       author++
#endif
     }
  od
}

#ifdef BREAK_TRUSTS_NUMBERS
#define descends(part) (leader[part].number >= number[part])
#else
#define descends(part) (leader[part].number >= number[part] && leader[part].authors[number[part]] == by[part])
#endif

proctype Follower(byte part) {
  byte seenNumber, seenBy, seenHolds;
  do
  :: d_step {
       !paused;
       if
       :: descends(part) -> seenNumber = leader[part].number; seenBy = leader[part].authors[seenNumber]; seenHolds = leader[part].holds
       :: else -> assert(!includes(leader[part].holds, holds[part])); paused = true     /* it never pauses without cause */
       fi
     }
     d_step {
       if
       :: seenNumber > number[part] ->
          assert(includes(seenHolds, holds[part]));     /* it deletes nothing */
          number[part] = seenNumber; by[part] = seenBy; holds[part] = seenHolds
       :: else
       fi;
       seenNumber = 0; seenBy = 0; seenHolds = 0
     }
  od
}

#ifdef BREAK_PROMOTION_COMPARES_ONLY_NUMBERS
#define has_all(part) (number[part] >= leader[part].number)
#else
#define has_all(part) (number[part] >= leader[part].number && descends(part))
#endif

/* The leader is fenced by then, so this is one step. */
active proctype PlannedPromotion() {
  atomic {
    !paused && has_all(0) && has_all(1) && has_all(2);
    assert(holds[0] == leader[0].holds && holds[1] == leader[1].holds && holds[2] == leader[2].holds)
  }
}

init { atomic { run Follower(0); run Follower(1); run Follower(2) } }
