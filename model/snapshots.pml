/*
 * A pin wins against a late delete and against a deleted index's sweep, and passes from a snapshot to a restored index
 * and on to that one's snapshot. It follows Pins, CatalogPins, Snapshots, Restoration, WriterCleanup and Janitor.
 *
 * The source index has one shard, whose checkpoint uses one object at a time. A set of objects is a bit mask. The
 * cleaner stands for any primary, deposed or not, and for the janitor: each of its steps may be as late as it likes,
 * and there is no grace period. Each BREAK_ flag removes one rule.
 */
#define OBJECTS 2

#define ABSENT  0
#define RUNNING 1
#define DONE    2

#define includes(a, b) (((a) & (b)) == (b))

byte bucket = 1;

/* What the latest checkpoints of the source and of the restored index use, and the latter's object of borrowed keys. */
byte source = 1, restored, borrowed;

/* The catalog. Snapshot 0 is of the source, and 1 of the restored index. What each pins is in an object of its own. */
byte state[2], pinned[2];
bool loan;

#define needed (source | restored | (state[0] == DONE -> pinned[0] : 0) | (state[1] == DONE -> pinned[1] : 0))

active proctype Source() {
  do
  :: d_step { source != 0 && source < (1 << (OBJECTS - 1)) -> source = source << 1; bucket = bucket | source }
  :: d_step { source != 0 -> source = 0 }    /* the tombstone */
  od
}

proctype Snapshot(byte me) {
  byte kept;
#ifdef BREAK_CHOSEN_BEFORE_REGISTERED
  d_step { (me == 0 -> source : restored) != 0 -> kept = (me == 0 -> source : restored) }
  state[me] = RUNNING;
#else
  state[me] = RUNNING;
  d_step { (me == 0 -> source : restored) != 0 -> kept = (me == 0 -> source : restored) }
#endif
  d_step {
    if
#ifdef BREAK_ABANDONED_SNAPSHOT_COMPLETES
    :: true ->
#else
    :: state[me] == RUNNING ->
#endif
       pinned[me] = kept; state[me] = DONE; assert(includes(bucket, kept))
    :: else
    fi
  }
}

/* A user deletes a snapshot, or the controller's node gives up on one. */
active proctype Removal() {
  do
  :: d_step { state[0] != ABSENT -> state[0] = ABSENT }
  :: d_step { state[1] != ABSENT -> state[1] = ABSENT }
  od
}

active proctype Restore() {
  d_step { state[0] == DONE -> borrowed = pinned[0] }
  d_step {
#ifndef BREAK_RESTORE_OF_DELETED_SNAPSHOT
    state[0] == DONE ->
#endif
    loan = true; restored = borrowed; assert(includes(bucket, restored))
  }
  /* It merges the borrowed object away, and says so. */
#ifdef BREAK_RETURNED_WHILE_IN_USE
  borrowed = 0;
  restored = 0
#else
  restored = 0;
  borrowed = 0
#endif
}

active proctype Cleaner() {
  byte garbage, seen[2];
  bool seenLoan;
  do
  :: 
#ifdef BREAK_CATALOG_READ_BEFORE_JUDGING
     d_step { seen[0] = state[0]; seen[1] = state[1]; seenLoan = loan }
     garbage = bucket & ~source;
#else
     garbage = bucket & ~source;
     d_step { seen[0] = state[0]; seen[1] = state[1]; seenLoan = loan }
#endif
     d_step {
#ifndef BREAK_RUNNING_SNAPSHOT_IGNORED
       garbage = (seen[0] == RUNNING || seen[1] == RUNNING -> 0 : garbage);
#endif
       garbage = garbage & ~(seen[0] == DONE -> pinned[0] : 0) & ~(seen[1] == DONE -> pinned[1] : 0);
#ifndef BREAK_LOAN_IGNORED
       garbage = garbage & ~(seenLoan -> borrowed : 0)
#endif
     }
#ifndef BREAK_CATALOG_NOT_READ_AGAIN
     garbage = (seenLoan && (seen[0] != state[0] || seen[1] != state[1]) -> 0 : garbage);
#endif
     d_step { assert((needed & garbage) == 0); bucket = bucket & ~garbage; garbage = 0 }
  od
}

init {
  atomic { run Snapshot(0); run Snapshot(1) }
}
