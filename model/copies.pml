/*
 * When a copy may serve: proofs, the head's list of copies, and waiting for a refresh (P2, P3, Refresh).
 * It follows HeadReader, Proofs, Copy.awaitVisible, TrackedCopies, PlannedStops and Visibility.
 *
 * One copy follows a writer and then its successor, and either may list or drop it at any time. Time moves in ticks
 * between any two steps. An age counts ticks, and stops at EXPIRED. Each BREAK_ flag removes one rule.
 */
#define CHECKPOINTS 2
#define EXPIRED     2        /* a proof lasts for one tick */
#define HELD        9        /* a timer that has not started */

#define max(a, b) ((a) > (b) -> (a) : (b))
#define older(a)  a = (a < EXPIRED -> a + 1 : a)

typedef Head { bool sealed; byte checkpoint; bool listed; bool leaving }    /* checkpoint 0: no entry */
typedef Writer { byte published; byte publishedAge = EXPIRED; bool listed; byte leavingAge = EXPIRED; byte answered; bool excused }

Head head[2];
byte owner;                  /* its base is head[0] as sealed */
Writer writer[2];

/* The copy. It has one read under way, or one proof that waits for its checkpoint. */
byte applied, floor, follows, provenAge = EXPIRED, readAge = EXPIRED, waiting;

/* What an outside observer knows. */
byte latest = 1, supersededAge[CHECKPOINTS + 1], refreshed, served;    /* served: before the restart */

proctype Time() {
  byte c;
  do
  :: d_step {
       older(provenAge); older(readAge);
       for (c : 0 .. 1) { older(writer[c].publishedAge); older(writer[c].leavingAge) }
       for (c : 0 .. latest - 1) { older(supersededAge[c]) }
       c = 0
     }
  od
}

#ifdef BREAK_DROPPED_COPY_NOT_WAITED_FOR
#define may_serve (writer[me].listed)
#else
#define may_serve (writer[me].listed || (writer[me].leavingAge != EXPIRED && !writer[me].excused))
#endif

proctype Publisher(byte me) {
  byte next;
  if
  :: me == 1 ->
     head[0].sealed = true;
     atomic {
       owner = 1;
       writer[1].listed = head[0].listed;
#ifndef BREAK_LEAVING_NOT_INHERITED
       writer[1].leavingAge = (head[0].leaving -> HELD : EXPIRED)
#endif
     }
  :: else
  fi;
  do
  :: atomic {
       !head[me].sealed;
       if
       :: latest < CHECKPOINTS -> next = latest + 1
       :: writer[me].published != 0 -> next = writer[me].published
       fi;
       if
       :: writer[me].listed ->
          writer[me].listed = false;
#ifdef BREAK_LEAVING_COUNTED_FROM_SENDING
          writer[me].leavingAge = 0
#else
          writer[me].leavingAge = HELD
#endif
       :: !writer[me].listed -> writer[me].listed = true; writer[me].leavingAge = EXPIRED;
#ifndef BREAK_EXCUSE_OUTLIVES_LISTING
          writer[me].excused = false
#endif
       :: true
       fi
     }
     atomic {
       !head[me].sealed;
       head[me].checkpoint = next; head[me].listed = writer[me].listed;
       head[me].leaving = writer[me].leavingAge != EXPIRED;
       latest = next
     }
     atomic {
       writer[me].leavingAge = (writer[me].leavingAge == HELD -> 0 : writer[me].leavingAge);
       writer[me].publishedAge = (next > writer[me].published -> 0 : writer[me].publishedAge);
       writer[me].answered = (next > writer[me].published -> 0 : writer[me].answered);
       writer[me].published = next; next = 0
     }
  od
}

/* The copy answers a writer that waits for its last checkpoint to be visible. */
proctype Answer(byte me) {
  do
  :: atomic {
       writer[me].published > max(refreshed, writer[me].answered) && (applied >= writer[me].published || provenAge == EXPIRED);
#ifndef BREAK_NO_FLOOR
       floor = max(floor, writer[me].published);
#endif
       writer[me].answered = writer[me].published
     }
  od
}

#ifdef BREAK_PROOF_WITHOUT_LISTING
#define lists(h) true
#else
#define lists(h) head[h].listed
#endif

#ifdef BREAK_PROOF_BEFORE_APPLYING
#define redeemable (applied >= floor && applied > 0)
#else
#define redeemable (applied >= floor && applied >= waiting)
#endif

/* What happens as soon as it can. An early return from a refresh is the worst case, also by a deposed writer. */
proctype Prompt(byte me) {
  do
  :: d_step { waiting != 0 && redeemable -> provenAge = readAge; waiting = 0; readAge = EXPIRED }
  :: d_step {
       writer[me].published > refreshed &&
         (writer[me].answered == writer[me].published || !may_serve || writer[me].publishedAge == EXPIRED);
       refreshed = writer[me].published; writer[me].answered = 0; writer[me].publishedAge = EXPIRED
     }
  od
}

#ifdef BREAK_EXCUSED_BEFORE_DROPPED
#define dropped(w) (!writer[w].listed && writer[w].leavingAge != EXPIRED)
#else
#define dropped(w) (!writer[w].listed && writer[w].leavingAge < EXPIRED)
#endif

proctype Reader() {
  byte seen;
  bool byOwner;
  do
  :: atomic { readAge = 0; waiting = 0 }
     atomic {
       if
       :: head[follows].checkpoint != 0 -> seen = (lists(follows) -> head[follows].checkpoint : 0)
       :: else -> seen = (lists(0) -> head[0].checkpoint : 0)
       fi;
#ifndef BREAK_NO_OWNER_READ
       byOwner = head[follows].sealed || head[follows].checkpoint == 0
#endif
     }
     atomic {
       waiting = (byOwner && owner != follows -> 0 : seen);
       follows = (byOwner -> owner : follows);
#ifdef BREAK_AGE_COUNTED_FROM_REPLY
       readAge = 0;
#endif
       readAge = (waiting == 0 -> EXPIRED : readAge); seen = 0; byOwner = false
     }
  :: atomic { follows = owner }    /* a hint from the successor */
  :: atomic {    /* one restart, on any disk */
       served == 0 && applied != 0;
       served = applied; applied = 0; floor = 0; waiting = 0; readAge = EXPIRED;
       /* A planned stop is the worst case. */
       writer[0].excused = dropped(0); writer[1].excused = dropped(1);
#ifndef BREAK_PROOF_OUTLIVES_RESTART
       provenAge = EXPIRED
#endif
     }
  od
}

#define load(c) atomic { c <= latest && c > applied -> applied = c }

proctype Copy() {
  do
  /* A late hint can make it aim at any published checkpoint. */
  :: load(1)
  :: load(2)
#ifdef BREAK_HINT_IS_PROOF
  :: atomic { applied > 0 && applied >= floor -> provenAge = 0 }
#endif
  :: atomic {    /* a search */
       provenAge != EXPIRED && applied != 0;
       assert(applied >= served);                       /* P2 */
       assert(supersededAge[applied] <= provenAge);     /* P3 */
       assert(applied >= refreshed)                     /* Refresh */
     }
  od
}

init {
  atomic {
    head[0].checkpoint = 1; head[0].listed = true; writer[0].published = 1; writer[0].listed = true;
    refreshed = 1; supersededAge[0] = EXPIRED;
    run Time(); run Publisher(0); run Publisher(1); run Answer(0); run Answer(1); run Reader(); run Copy();
    run Prompt(0) priority 2; run Prompt(1) priority 2
  }
}
