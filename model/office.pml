/*
 * Only one controller vouches at a time, however wrongly nodes are elected. It follows ControllerLease and RollUpdater. A node that is
 * vouched for trusts its list of indices and its name without reading the bucket, so this is what those promises rest on.
 *
 * Node 0 is the first controller. Node 1 may follow it and write once, and node 2 may follow either.
 * The roll is one register (roll.pml). Time appears only as the order of events: a wait begins by
 * ending all that was granted before it, and ends in a later step, so whatever is granted meanwhile outlasts it.
 * Each BREAK_ flag removes one rule.
 */
#define NODES 3
#define ALL   7
#define count(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

/* The roll. */
byte epoch = 1, live = ALL;
bool rivalled, marked;

byte follows[NODES] = 1;  /* The highest epoch that each node has heard. */
byte mine[NODES];         /* Each controller's epoch, */
byte stored[NODES];       /* the live nodes that it knows to be stored, */
byte tried[NODES];        /* those of a write whose outcome it does not know, */
byte heard[NODES];        /* and the nodes that have lately answered it in that epoch. */
byte leased, alone, vouched;  /* A bit for each controller. The last is for a word that some node still relies on. */

#define me (1 << n)
#define followers ((follows[0] >= mine[n]) | ((follows[1] >= mine[n]) << 1) | ((follows[2] >= mine[n]) << 2))
#define most(set) (2 * count(heard[n] & (set)) > count(set))

inline subset(set) { if :: set = me :: set = ALL fi }

inline probe(k) {
  atomic {
#ifndef BREAK_NODE_ANSWERS_AN_EARLIER_EPOCH
    follows[k] <= mine[n];
#else
    true;
#endif
    if :: follows[k] < mine[n] -> follows[k] = mine[n] :: else fi;
    if :: n != 2 -> heard[n] = heard[n] | (1 << k) :: else fi
  }
}

inline govern() {
  do
  :: probe(0)
  :: probe(1)
  :: probe(2)
  :: atomic {
#ifndef BREAK_LEASE_FROM_A_MARKED_ROLL
       !marked &&
#endif
       n != 2 && epoch == mine[n] -> leased = leased | me
     }
  /* A write lands, and its reply comes later or never. */
  :: atomic {
       n != 2 && !written && epoch == mine[n] ->
       written = true; subset(tried[n]); live = tried[n]; marked = false; rivalled = !(alone & me)
     }
  :: atomic { tried[n] != stored[n] -> stored[n] = tried[n] }
  :: atomic {
#ifndef BREAK_VOUCHES_WITHOUT_A_LEASE
       (leased & me) &&
#endif
#ifndef BREAK_VOUCHES_WITHOUT_A_MAJORITY
       most(stored[n]) &&
#ifndef BREAK_IGNORES_AN_UNKNOWN_WRITE
       most(tried[n]) &&
#endif
#endif
       n != 2 && (alone & me) -> assert((vouched & ~me) == 0 && (alone >> NODES) <= mine[n]); vouched = vouched | me
     }
  od
}

/* It has made sure that no earlier controller vouches, and none may from now on. */
inline beAlone() {
  assert((vouched & earlier) == 0 || (alone >> NODES) > mine[n]);
  if :: (alone >> NODES) < mine[n] -> alone = (alone & ALL) | (mine[n] << NODES) :: else fi;
  alone = alone | me; earlier = 0
}

inline endVouches() { vouched = vouched & ~earlier }

proctype Succession(byte n; byte before; bool unsure; byte earlier) {
  byte i;
  if
  /* It waits out the lease in the bucket, and then the last word. */
  :: atomic { leased = leased & ~earlier; before = 0; unsure = false }; atomic { endVouches() }
  /* Every member follows this one, that controller too, and has dropped its word. A process that lost its name has not. */
  :: atomic {
       !unsure && followers == ALL ->
       for (i : 0 .. NODES - 1) { if :: earlier & (1 << i) -> heard[i] = 0 :: else fi };
#ifdef BREAK_NO_WAIT_THOUGH_A_NAME_IS_CONTESTED
       if :: endVouches() :: skip fi;
#else
       endVouches();
#endif
       i = 0; before = 0
     }
  /* Half of the last controller's nodes follow this one, so that one's answers run out. */
  :: atomic {
#ifndef BREAK_TRUSTS_AN_UNSURE_PREDECESSOR
       !unsure &&
#endif
       2 * count(followers & before) >= count(before) ->
#ifndef BREAK_DOES_NOT_WAIT_FOR_OLD_ANSWERS
       for (i : 0 .. NODES - 1) { if :: earlier & (1 << i) -> heard[i] = 0 :: else fi };
#endif
       i = 0; before = 0; unsure = false
     };
     atomic { endVouches() }
  fi;
  atomic { beAlone() }
}

proctype Node(byte n) {
  byte i, earlier;
  bool waited, written;
  if
  :: mine[n] != 0
  :: else ->
     /* It may first mark the roll, and wait out the lease while the mark stays. */
     if
     :: n == 2 -> atomic { marked = true; i = epoch; leased = 0 };
        atomic { vouched = 0; waited = true }
     :: skip
     fi;
     atomic {
       (n == 2 || epoch == 1) && (!waited || (marked && epoch == i));
       for (i : 0 .. NODES - 1) { if :: mine[i] != 0 -> earlier = earlier | (1 << i) :: else fi };
       epoch++; mine[n] = epoch; follows[n] = epoch; i = 0;
       if
       :: waited -> beAlone()
       :: else -> run Succession(n, live, rivalled, earlier); earlier = 0
       fi;
       if :: n != 2 -> subset(live) :: else fi;
       stored[n] = live; tried[n] = live; rivalled = !waited; marked = false; waited = false
     }
  fi;
  govern()
}

/* A restarted process has forgotten whom it followed. Its answers count for its predecessor's once it has read the roll. */
proctype Restart(byte n) {
  atomic {
    mine[n] == 0 ->
#ifdef BREAK_RESTART_COUNTS_BEFORE_A_READ
    follows[n] = 1
#else
    follows[n] = epoch
#endif
  }
}

init {
  atomic {
    mine[0] = 1; stored[0] = ALL; tried[0] = ALL; alone = 1 | (1 << NODES);
    run Restart(2); run Node(0); run Node(1); run Node(2)
  }
}
