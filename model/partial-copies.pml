/*
 * A copy that serves before its sources are here (P2, P5). It follows Backfill, Arrival, HitBorrower and CopySteps.
 *
 * The copy opens checkpoint 1, whose one large file is still arriving. Checkpoint 2 has merged that file away. A search holds the
 * view that it began with, and takes its hit from the disk, from the bucket, or from a whole copy that moves at its own pace.
 * There is no grace period, so the reports alone must keep the file. Proofs are as in copies.pml. Each BREAK_ flag removes one rule.
 */
byte latest = 1;
bool inBucket = true;

/* The partial copy. view is that of the search under way, or 0. */
byte applied = 1, view, reported = 1;
bool arrived, fetching = true;

/* The whole copy, which the partial one may be replacing. held is a bit for each checkpoint that it keeps for a fetch. */
byte donorAt = 1, held;
bool donorKept = true;

#define oldest (view != 0 -> view : applied)

#ifdef BREAK_REPORT_OMITS_SEARCHES
#define report applied
#else
#define report oldest
#endif

#ifdef BREAK_FETCHES_WHAT_NO_READER_HOLDS
#define wanted true
#else
#define wanted (oldest == 1)
#endif

#ifdef BREAK_STOPS_UNDER_A_SEARCH
#define unwanted (applied > 1)
#else
#define unwanted (!wanted)
#endif

#ifdef BREAK_PARTIAL_COUNTS_AS_STARTED
#define is_started true
#else
#define is_started (arrived || applied > 1)
#endif

proctype Writer() {
  latest = 2;
  atomic { reported > 1 && (donorAt > 1 || !donorKept) -> inBucket = false }
}

proctype Copy() {
  do
  :: atomic { applied < latest -> applied++ }
  :: atomic { reported != report -> reported = report }
  :: atomic { fetching && wanted -> assert(inBucket); arrived = true; fetching = false }    /* P5 */
  :: atomic { fetching && unwanted -> fetching = false }
  od
}

proctype Donor() {
  do
  :: atomic { donorAt < latest -> donorAt++ }
  :: atomic { held != 0 -> held = 0 }
  :: atomic { donorKept && is_started -> donorKept = false; assert(arrived || applied > 1) }    /* a whole copy remains */
  od
}

#ifdef BREAK_HOLE_IS_READ
#define is_here true
#else
#define is_here (view > 1 || arrived)
#endif

proctype Search() {
  byte source;    /* the checkpoint that the hit comes from */
  do
  :: atomic { view = applied }
     atomic {
       if
       :: is_here -> source = (view > 1 || arrived -> view : 0); assert(source == view)
       :: !is_here && donorKept ->
          held = held | (1 << donorAt);
#ifdef BREAK_DONOR_USES_ITS_OWN_CHECKPOINT
          source = donorAt;
#else
          source = (held & (1 << view) -> view : 0);
#endif
          assert(source == view || source == 0)    /* P2, or the search goes to another copy */
       :: !is_here -> assert(fetching && inBucket)    /* on demand */
       fi;
       source = 0; view = 0
     }
  od
}

init {
  atomic { run Writer(); run Copy(); run Donor(); run Search() }
}
