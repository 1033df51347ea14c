/*
 * A planned promotion that gives up, and lifts its fence again (P1 and P6). journal/descent.md describes it, and region-promote.pml has the
 * promotions that go through. Two controllers take the steps, and either may be held up between any two. Each BREAK_ flag removes one rule.
 */
#define TRIES  3
#define WRITES 2

mtype = { FOLLOWING, FENCING, LEADING };

/* The follower's catalog, with the era that it would open in, and how many of the leader's writes it has. */
mtype role = FOLLOWING;
byte era = 1, imported;

/* The era in the leader's fence, or 0. */
byte fence, written, tries;

active proctype Leader() {
  do
  :: d_step { fence == 0 && written < WRITES -> assert(role != LEADING); written++ }
  :: d_step { role != LEADING -> imported = written }
  od
}

active proctype Operator() {
  do
  :: d_step { role == FOLLOWING && tries < TRIES -> tries++; role = FENCING }
  :: d_step {
       role == FENCING -> role = FOLLOWING;
#ifndef BREAK_TRIES_SHARE_AN_ERA
       era++
#endif
     }
  od
}

#ifdef BREAK_LATE_STEP_OPENS
#define is_as_found (role == FENCING)
#else
#define is_as_found (role == FENCING && era == myEra)
#endif

#ifdef BREAK_LATE_FENCE_LOWERS
#define fence_in(e) e
#else
#define fence_in(e) (fence > e -> fence : e)
#endif

active [2] proctype Promoting() {
  byte myEra, last;
  do
  :: d_step { role == FENCING -> myEra = era }
     fence = fence_in(myEra);
     last = written;
     d_step {
       imported >= last;
       if
       :: is_as_found -> role = LEADING; assert(imported == written)
       :: else
       fi;
       myEra = 0; last = 0
     }
  od
}

#ifdef BREAK_LIFTS_ANY_FENCE
#define is_given_up true
#else
#define is_given_up (fence < myEra)
#endif

active proctype Lifting() {
  byte myEra;
  do
  :: d_step { role == FOLLOWING -> myEra = era }
     d_step { fence = (is_given_up -> 0 : fence); myEra = 0 }
  od
}

/* A fence that no promotion stands behind can always be lifted. */
active proctype NoLeader() {
  atomic { role == FOLLOWING && fence >= era -> assert(false) }
}
