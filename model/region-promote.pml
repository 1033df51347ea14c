/*
 * One shard whose lead passes between two regions and back, by plan or by force (P1, P4 and P6 across regions).
 * journal/second-region.md describes it. region-follow.pml has the copying, and takeover.pml the seals.
 *
 * A region reaches the other only through its bucket. Its role is in its catalog, which a primary reads after its claim and
 * then only now and then. An operator may ask either region to promote at any moment, also while the other is halfway
 * through. A set of writes is a bit mask. Each BREAK_ flag removes one rule.
 */
#define WRITES     3
#define PROMOTIONS 2
#define FAILOVERS  1

#define includes(a, b) (((a) & (b)) == (b))
#define other          (1 - me)

mtype = { LEADING, FOLLOWING, FENCING, OPENING, FENCED };

/* The base is what a leader began its era with. The last five fields are the shard's, and the others the catalog's. */
typedef Bucket {
  mtype role; byte era; byte peerEra; bool forced; bool settled; byte base;
  byte term; byte termEra; bool importer; bool sealed; byte holds
}
Bucket bucket[2];

/* What an outside observer knows. */
byte written, acked, exported, promotions, failovers;
bool anyForced;

#define imports(r)      (bucket[r].role == FOLLOWING || bucket[r].role == FENCING)
#define leads(r)        (bucket[r].role == LEADING || bucket[r].role == OPENING)
#define nothing_is_lost includes(bucket[0].holds | bucket[1].holds | exported, acked)

/* Two promotions that know nothing of each other still get different eras. */
#ifdef BREAK_ERAS_CAN_TIE
#define next_era (bucket[me].era + 2 - imports(me))
#else
#define next_era ((bucket[me].era > bucket[me].peerEra -> bucket[me].era : bucket[me].peerEra) + 1)
#endif

/* A claim deposes the last primary, as takeover.pml shows, so one process stands for them all. */
proctype Primary(byte me) {
  mtype known = bucket[me].role;
  byte found;
  bool hasFound;
  do
  :: atomic {
       bucket[me].sealed || bucket[me].termEra != bucket[me].era || failovers < FAILOVERS;
       failovers = failovers + (!bucket[me].sealed && bucket[me].termEra == bucket[me].era);
       bucket[me].term++; bucket[me].termEra = bucket[me].era; bucket[me].importer = imports(me); bucket[me].sealed = false;
#ifndef BREAK_SUCCESSOR_TRUSTS_ITS_CATALOG
       known = 0;
#endif
       found = 0; hasFound = false
     }
  :: atomic { known != bucket[me].role -> known = bucket[me].role }
  :: atomic {
       known == LEADING && !bucket[me].importer && !bucket[me].sealed && written < WRITES;
       assert(anyForced || includes(bucket[me].holds, acked));     /* one leader, which has every acknowledged write */
       bucket[me].holds = bucket[me].holds | (1 << written); acked = acked | (1 << written); written++
     }
  :: atomic {
       bucket[me].importer && bucket[other].termEra < bucket[me].termEra && bucket[other].holds != bucket[me].holds;
       found = bucket[other].holds; hasFound = true
     }
  :: atomic { hasFound && !bucket[me].sealed -> bucket[me].holds = found; found = 0; hasFound = false; assert(nothing_is_lost) }
  od
}

/* After the catalog there says so, the term that is in the owner record is deposed, unless it has ended meanwhile. */
inline end_writes() {
#ifndef BREAK_FENCE_WITHOUT_SEALS
  theirTerm = bucket[other].term;
  atomic { bucket[other].sealed = bucket[other].sealed || bucket[other].term == theirTerm; theirTerm = 0 }
#else
  skip
#endif
}

inline fence(successor) {
  bucket[other].role = FENCED; bucket[other].peerEra = successor
}

inline open(byForce) {
  bucket[me].era = next_era; bucket[me].role = OPENING; bucket[me].forced = byForce; bucket[me].settled = !byForce;
  assert(!leads(other) || bucket[me].era != bucket[other].era)
}

#define is_as_found(expected) (bucket[me].role == expected && bucket[me].era == myEra)

#define is_my_leader (bucket[other].role == FENCED || (bucket[other].role == LEADING && bucket[other].era < myEra))

proctype Planned(byte me) {
  byte myEra, theirTerm, last;
  do
  :: atomic { bucket[me].role == FOLLOWING && promotions < PROMOTIONS -> promotions++; bucket[me].role = FENCING; myEra = bucket[me].era }
#ifdef BREAK_CATCH_UP_BEFORE_FENCE
     last = bucket[other].holds;
#endif
     atomic { is_my_leader -> fence(myEra + 1) }
     end_writes();
#ifndef BREAK_CATCH_UP_BEFORE_FENCE
     last = bucket[other].holds;
#endif
     bucket[me].termEra == myEra && includes(bucket[me].holds, last);
     atomic {
       if
       :: is_as_found(FENCING) -> open(false)
       :: else
       fi;
       myEra = 0; last = 0
     }
  od
}

#ifdef BREAK_WRITES_BEFORE_THE_NEW_PRIMARY
#define has_opened true
#else
#define has_opened (bucket[me].termEra == bucket[me].era)
#endif

/* The steps that change only the region's own catalog. */
proctype Operator(byte me) {
  do
  :: atomic { !leads(me) && promotions < PROMOTIONS -> promotions++; anyForced = true; open(true) }
  :: atomic { bucket[me].role == OPENING && has_opened -> bucket[me].role = LEADING; bucket[me].base = bucket[me].holds }
  :: atomic {
       imports(me) && bucket[other].role == LEADING && bucket[other].era >= bucket[me].era;
       bucket[me].role = FOLLOWING; bucket[me].era = bucket[other].era + 1
     }
  od
}

#ifdef BREAK_SETTLES_BESIDE_AN_EARLIER_FOLLOWER
#define is_harmless imports(other)
#else
#define is_harmless (imports(other) && bucket[other].era > myEra)
#endif

/* Once the link is back, a leader that was forced fences the other if that is of an earlier era. */
proctype Settling(byte me) {
  byte myEra, theirTerm;
  do
  :: atomic { bucket[me].role == LEADING && !bucket[me].settled -> myEra = bucket[me].era }
     if
     :: atomic { !imports(other) && bucket[other].era < myEra -> fence(myEra) }
        end_writes()
     :: is_harmless
     :: !is_as_found(LEADING)
     fi;
     atomic { bucket[me].settled = bucket[me].settled || is_as_found(LEADING); myEra = 0 }
  od
}

#define is_succeeded \
  (bucket[me].role == FENCED && bucket[other].role == LEADING && bucket[other].settled && bucket[other].era > bucket[me].era)
#define left_behind (bucket[me].holds & ~bucket[other].base)

#ifdef BREAK_FOLLOWS_BEFORE_EXPORT
#define is_saved true
#else
#define is_saved (!bucket[other].forced || includes(exported, left_behind))
#endif

/* A fenced index is an ordinary one that takes no writes, so it keeps all that it has until it follows. */
proctype OldLeader(byte me) {
  byte theirEra;
  do
  :: atomic {
       is_succeeded && !includes(exported, left_behind);
       assert(left_behind == (bucket[me].holds & ~bucket[other].holds));     /* exactly what the new leader lacks */
       exported = exported | left_behind
     }
  :: atomic { is_succeeded && is_saved -> theirEra = bucket[other].era }
     atomic {
       if
       :: bucket[me].role == FENCED && bucket[me].era < theirEra -> bucket[me].role = FOLLOWING; bucket[me].era = theirEra + 1
       :: else
       fi;
       theirEra = 0
     }
  od
}

/* Two regions may lead only while the later one still means to fence the other. */
proctype TwoLeaders(byte me) {
  atomic { leads(me) && leads(other) && bucket[me].era > bucket[other].era && bucket[me].settled -> assert(false) }
}

init {
  byte r;
  atomic {
    bucket[0].role = LEADING; bucket[0].settled = true;
    bucket[1].role = FOLLOWING; bucket[1].era = 1; bucket[1].termEra = 1; bucket[1].importer = true;
    for (r : 0 .. 1) { run Primary(r); run Planned(r); run Operator(r); run Settling(r); run OldLeader(r); run TwoLeaders(r) }
  }
}
