/*
 * A forced promotion of an index behind an alias, amid rebuilds and deletions in both regions (P6). journal/descent.md describes it.
 *
 * The east leads index 0, and may rebuild it into 1, and that into 2. The west follows the first two, with two shards each, and its catalog
 * and each shard cross the link by themselves. Each BREAK_ flag removes one rule.
 */
#define INDICES 3
#define SHARDS  2
#define NONE    9

mtype = { ABSENT, FILLING, WHOLE };

/* The east. A target's shard has two copies to take, and one that is whole has both. */
mtype east[INDICES];
bool fenced[INDICES];
byte eastAlias, copies[SHARDS];

/* The west. */
mtype target = ABSENT;
byte westAlias, arrived[SHARDS], promoted = NONE;
bool owed, deleted;

#define is_being_rebuilt (eastAlias + 1 < INDICES && east[eastAlias + 1] == FILLING)

proctype East() {
  do
  :: d_step {
       eastAlias + 1 < INDICES && east[eastAlias + 1] == ABSENT && east[eastAlias] == WHOLE && !fenced[eastAlias];
       east[eastAlias + 1] = FILLING
     }
  :: d_step { east[1] == FILLING && copies[0] < 2 -> copies[0]++ }
  :: d_step { east[1] == FILLING && copies[1] < 2 -> copies[1]++ }
  :: d_step { is_being_rebuilt && copies[0] == 2 && copies[1] == 2 -> eastAlias++; east[eastAlias] = WHOLE }
  :: d_step { eastAlias > 0 -> east[0] = ABSENT }
  :: d_step { eastAlias > 1 -> east[1] = ABSENT }
  od
}

#ifdef BREAK_TRUSTS_THE_SWITCH
#define may_promote_target (target == WHOLE)
#else
#define may_promote_target (target == WHOLE && arrived[0] == 2 && arrived[1] == 2)
#endif

#ifdef BREAK_FOLLOWS_AN_HEIR
#define is_heir(index) false
#else
#define is_heir(index) (fenced[index] || (owed && eastAlias == index))
#endif

proctype West() {
  do
  :: d_step { promoted == NONE && east[1] != ABSENT && eastAlias < 2 -> target = east[1]; westAlias = eastAlias }
  :: d_step { promoted == NONE && target != ABSENT && east[1] != ABSENT -> arrived[0] = copies[0] }
  :: d_step { promoted == NONE && target != ABSENT && east[1] != ABSENT -> arrived[1] = copies[1] }
  :: d_step {
       promoted == NONE && may_promote_target -> promoted = 1; owed = true;
       assert(arrived[0] == 2 && arrived[1] == 2)     /* no half index */
     }
  :: d_step {
       promoted == NONE && !may_promote_target -> promoted = 0; owed = true;
#ifndef BREAK_ALIAS_STAYS_ON_THE_PART
       westAlias = 0
#endif
     }
  /* By a rebuild of its own, say, whose target has the alias. */
  :: d_step {
       promoted != NONE && !deleted -> deleted = true;
#ifdef BREAK_DUTY_GOES_WITH_THE_INDEX
       owed = false
#endif
     }
  /* A rule would follow the index that has the alias there, which would then lead to two indices here. */
  :: d_step { promoted != NONE && eastAlias > promoted && !is_heir(eastAlias) -> assert(false) }
  od
}

inline fence(index) {
  fenced[index] = true;
#ifndef BREAK_FENCE_LEAVES_THE_REBUILD
  if
  :: index + 1 < INDICES && east[index + 1] == FILLING -> east[index + 1] = ABSENT
  :: else
  fi
#endif
}

/* One change of the east's catalog fences the old leader, and the index that the promoted one's alias leads to there. */
proctype Settling() {
  d_step {
    owed;
    fence(promoted);
#ifndef BREAK_HEIRS_ARE_SPARED
    if
    :: westAlias == promoted -> fence(eastAlias)
    :: else
    fi
#endif
  }
  owed = false
}

proctype SecondLeader() {
  atomic { promoted != NONE && !owed && !fenced[eastAlias] -> assert(false) }
}

init { atomic { east[0] = WHOLE; east[1] = ABSENT; east[2] = ABSENT; run East(); run West(); run Settling(); run SecondLeader() } }
