/*
 * One shard whose lead passes between two regions and back, by plan or by force (P1 and P4 across regions).
 * It is a design: journal/second-region.md describes it. region-follow.pml has the copying, and takeover.pml the seals.
 *
 * A region reaches the other only through its bucket. A primary there is a leader's writer or a follower's importer,
 * and is fenced like any other. An operator may ask either region to promote at any moment, also while the other is
 * halfway through. A set of writes is a bit mask. Each BREAK_ flag removes one rule.
 */
#define WRITES     3
#define PROMOTIONS 2
#define FAILOVERS  1

#define includes(a, b) (((a) & (b)) == (b))
#define other          (1 - me)

mtype = { LEADS, FOLLOWS, FENCED };

/*
 * The owner record is role, epoch, term and base. Its term stands for its ETag. An epoch counts changes of the lead.
 * The base is what a leader began its epoch with, and stays pinned until the other region follows.
 */
typedef Bucket { mtype role; byte epoch; byte term = 1; byte base; byte sealedTerm; byte published; byte logged }
Bucket bucket[2];

#define holds(r) (bucket[r].published | bucket[r].logged)

/* What an outside observer knows. */
byte written, acked, exported, promotions, failovers;
bool forced;

#define nothing_is_lost includes(holds(0) | holds(1) | exported, acked)

/* Two promotions that know nothing of each other still get different epochs. */
#ifdef BREAK_EPOCHS_CAN_TIE
#define epoch_after(e) ((e) + 1)
#else
#define epoch_after(e) ((e) + 1 + ((e) + 1 + me) % 2)
#endif

inline seal(r, t) {
  bucket[r].sealedTerm = (bucket[r].sealedTerm > t -> bucket[r].sealedTerm : t)
}

#define is_sealed (bucket[me].sealedTerm >= term)

/* It knows only the owner record that it began with, however long it pauses. */
proctype Primary(byte me) {
  byte term, ops;
  mtype role;
  do
  :: atomic { term != bucket[me].term -> term = bucket[me].term; role = bucket[me].role; ops = holds(me) }
  :: atomic {
       role == LEADS && !is_sealed && written < WRITES;
       assert(forced || includes(ops, acked));     /* one leader, which has every acknowledged write */
       ops = ops | (1 << written); written++; bucket[me].logged = ops; acked = acked | ops
     }
  :: atomic { role == LEADS && !is_sealed && bucket[me].published != ops -> bucket[me].published = ops }
  :: atomic {
       role == FOLLOWS && bucket[other].role == LEADS && bucket[other].epoch == bucket[me].epoch && ops != holds(other);
       ops = holds(other)
     }
  :: atomic {
       role == FOLLOWS && !is_sealed && holds(me) != ops;
       bucket[me].published = ops; bucket[me].logged = ops; assert(nothing_is_lost)
     }
  od
}

#ifdef BREAK_FAILOVER_IGNORES_FENCE
#define may_fail_over (bucket[me].role != FOLLOWS)
#else
#define may_fail_over (bucket[me].role == LEADS)
#endif

proctype Failover(byte me) {
  byte term;
  atomic { may_fail_over && failovers < FAILOVERS -> failovers++; term = bucket[me].term }
  atomic { seal(me, term) }
  atomic { bucket[me].term == term -> bucket[me].term++; bucket[me].role = LEADS }
}

/* A takeover in the other bucket, whose new owner is nobody. It starts again if a failover there wins the term. */
inline fence(condition) {
  do
  :: atomic { condition -> theirTerm = bucket[other].term; theirEpoch = bucket[other].epoch }
#ifndef BREAK_FENCE_WITHOUT_SEALS
     atomic { seal(other, theirTerm) }
#endif
     if
#ifdef BREAK_FENCE_WITHOUT_CONDITION
     :: atomic { true ->
#else
     :: atomic { bucket[other].term != theirTerm }
     :: atomic { bucket[other].term == theirTerm ->
#endif
          bucket[other].term++; bucket[other].role = FENCED; theirTerm = 0; break
        }
     fi
  od
}

inline lead(after) {
  bucket[me].term++; bucket[me].role = LEADS; bucket[me].epoch = epoch_after(after);
  bucket[me].published = ops; bucket[me].logged = ops; bucket[me].base = ops;
  assert(nothing_is_lost);
  assert(bucket[me].epoch != bucket[other].epoch);
  term = 0; ops = 0; theirEpoch = 0
}

#ifdef BREAK_PROMOTION_OF_ANY_REGION
#define may_promote (bucket[me].role != LEADS)
#define is_my_leader (bucket[other].role != FENCED)
#else
#define may_promote (bucket[me].role == FOLLOWS)
#define is_my_leader (bucket[other].role == LEADS && bucket[other].epoch == bucket[me].epoch)
#endif

proctype Promotion(byte me) {
  byte term, ops, theirTerm, theirEpoch;
  do
  :: atomic { may_promote && promotions < PROMOTIONS -> promotions++; term = bucket[me].term }
#ifdef BREAK_CATCH_UP_BEFORE_FENCE
     ops = holds(other);
     fence(is_my_leader);
#else
     fence(is_my_leader);
     /* A forced promotion there may have ended the fence, and then this one fails. */
     atomic { bucket[other].role == FENCED -> ops = holds(other) }
#endif
     atomic { seal(me, term) }
     atomic { bucket[me].term == term -> lead(theirEpoch) }
  :: atomic { bucket[me].role != LEADS && promotions < PROMOTIONS -> promotions++; forced = true; term = bucket[me].term }
#ifdef BREAK_IMPORTER_OUTLIVES_PROMOTION
     ops = holds(me);
#else
     atomic { seal(me, term); ops = holds(me) }
#endif
     atomic { bucket[me].term == term -> lead(bucket[me].epoch) }
  od
}

/* Once the link is back, the leader of the later epoch fences the other. */
proctype LateFence(byte me) {
  byte theirTerm, theirEpoch;
  fence(bucket[me].role == LEADS && bucket[other].role == LEADS && bucket[other].epoch < bucket[me].epoch)
}

#define is_succeeded (bucket[other].role == LEADS && bucket[other].epoch > bucket[me].epoch)
#define left_behind  (holds(me) & ~bucket[other].base)

#ifdef BREAK_FOLLOWS_BEFORE_EXPORT
#define is_saved true
#else
#define is_saved includes(exported, left_behind)
#endif

/* A fenced index keeps its last checkpoint and its sealed log, with no expiry, until it follows. */
proctype OldLeader(byte me) {
  byte term, epoch;
  do
  :: atomic {
       bucket[me].role == FENCED && is_succeeded && !includes(exported, left_behind);
       assert(left_behind == (holds(me) & ~holds(other)));     /* exactly what the new leader lacks */
       exported = exported | left_behind
     }
#ifdef BREAK_FENCED_LOG_EXPIRES
  :: atomic { bucket[me].role == FENCED && bucket[me].logged != 0 -> bucket[me].logged = 0; assert(nothing_is_lost) }
#endif
  :: atomic { bucket[me].role == FENCED && is_succeeded && is_saved -> term = bucket[me].term; epoch = bucket[other].epoch }
     atomic {
       if
       :: bucket[me].term == term -> bucket[me].term++; bucket[me].role = FOLLOWS; bucket[me].epoch = epoch
       :: else
       fi;
       term = 0; epoch = 0
     }
  od
}

init {
  byte r;
  atomic {
    bucket[0].role = LEADS; bucket[1].role = FOLLOWS;
    for (r : 0 .. 1) { run Primary(r); run Failover(r); run Promotion(r); run LateFence(r); run OldLeader(r) }
  }
}
