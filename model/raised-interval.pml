/*
 * Which writes a copy takes to be due when the refresh interval changes (P3). It follows UnseenWrites.shortestInterval.
 * unseen-writes.pml has how it learns of writes, and how it dates them.
 *
 * An interval is short or endless. A write that is taken under a short one is due, and no record says which it was.
 * Nothing is published, but for a successor's first checkpoint. A copy is out of touch until it starts, and while its node is
 * paused or cut off. It then hears of no change of the interval. Each BREAK_ flag removes one rule.
 */
bool endless;
byte term = 1;
bool written, due;    /* of the latest term */

/* The copy. */
bool inTouch, seenEndless, shortest;    /* shortest: a write that it does not know of may be due */
byte knownTerm = 1;
bool proofSinceRaise, knowsAllSinceRaise, lacksDue;

inline hearOfInterval() {
  if
  :: endless && !seenEndless -> proofSinceRaise = false; knowsAllSinceRaise = false
  :: else
  fi;
  seenEndless = endless;
  shortest = !endless || (shortest && !knowsAllSinceRaise)
}

active proctype Cluster() {
  do
  :: atomic { endless = !endless; if :: inTouch -> hearOfInterval() :: else fi }
  :: atomic { written = true; due = due || !endless }
  :: atomic { term == 1 -> term = 2; written = false; due = false }
  od
}

active proctype Copy() {
  do
  :: atomic {    /* it starts, or has a proof again after one has lapsed */
       !inTouch -> inTouch = true;
#ifdef BREAK_TODAYS_INTERVAL_IS_TRUSTED
       seenEndless = endless;
#else
       seenEndless = false; shortest = true;
#endif
       hearOfInterval()
     }
  :: inTouch = false
  :: atomic {    /* the writer that it follows answers, deposed or not, and names the interval */
       inTouch -> lacksDue = knownTerm == term && due; knowsAllSinceRaise = true; hearOfInterval()
     }
  :: atomic {    /* or it reads that writer's log */
       inTouch -> lacksDue = lacksDue || (knownTerm == term && written && shortest);
       knowsAllSinceRaise = true; hearOfInterval()
     }
  :: atomic { inTouch && knownTerm == term -> proofSinceRaise = true }
  :: atomic {    /* a new term acknowledged nothing before the last proof of the old one */
       inTouch && knownTerm < term -> knownTerm = term; lacksDue = false; knowsAllSinceRaise = proofSinceRaise;
#ifndef BREAK_DEPOSED_WRITER_ENDS_THE_DOUBT
       shortest = shortest || !knowsAllSinceRaise
#endif
     }
  :: atomic {    /* a search, long after the last answer and the last write */
       inTouch && knownTerm == term && !shortest && !lacksDue -> assert(!due)
     }
  od
}
