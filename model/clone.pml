/*
 * A node that is started on a clone of a lone node's machine never serves beside the original. It follows Registration, Candidacy
 * and RollUpdater. The clone has the original's boot id, lock and host, and the folder's list of runs as it was when it was cloned.
 *
 * Run 1 has ended, run 2 is the original, and run 3 starts on the clone. A wait for a lease ends it. The short wait ends only after
 * the original has read the roll, unless the store is failing it. The promise leaves out the one case that no rule can cover: the
 * clone was made while the original ran, and the original cannot read the roll. Each BREAK_ flag removes one rule.
 */
byte holder = 1;    /* the run that the roll names */
byte runs = 1;      /* the last run in the original's folder */
bool serves, cutOff;
bool hasRead;       /* the original has read the roll since it last changed */

proctype Original() {
  runs = 2;
  atomic { holder == 1 -> holder = 2; serves = true }
  do
  :: cutOff = true
  :: atomic {
       !cutOff -> hasRead = true;
#ifndef BREAK_ORIGINAL_CARRIES_ON
       if :: holder != 2 -> serves = false; break :: else fi
#endif
     }
  od
}

proctype Clone() {
  byte known;
  bool succeeds;
  known = runs;
  atomic {
#ifdef BREAK_LOCK_ALONE_IS_PROOF
    succeeds = true;
#else
    succeeds = holder <= known;
#endif
    holder = 3; hasRead = false
  }
  if
  :: !succeeds -> serves = false
#ifdef BREAK_NO_SHORT_WAIT
  :: else
#else
  :: else -> hasRead || cutOff
#endif
  fi;
  assert(!serves || (known == 2 && cutOff))
}

init { atomic { run Original(); run Clone() } }
