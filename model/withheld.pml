/*
 * A sealed head that withholds shards from claims, so that one read of it proves all their copies (P3). It follows
 * WithheldShards, Takeover, Seals and HeadReader.proveIfHeld. takeover.pml has the rest of a takeover, which is unchanged.
 *
 * One writer has two shards, and may release the first. Two nodes take them, the janitor may seal, and the store may lose the
 * head, which its writer then puts back. Each atomic block has at most one request. A set of shards is a bit mask.
 */
#define bit(s) (1 << (s))

typedef Head { bool sealed; byte released; byte withheld; byte version }

Head head;
bool lost;
byte ownerTerm[2] = 1;

inline read() {
  seen.sealed = head.sealed; seen.released = head.released; seen.withheld = head.withheld; seen.version = head.version
}

#ifdef BREAK_NO_HEAD_CONDITION
#define unchanged true
#else
#define unchanged (head.version == seen.version)
#endif

#ifdef BREAK_WITHHOLD_RELEASED
#define may_withhold 3
#else
#define may_withhold (3 & ~seen.released)
#endif

#ifdef BREAK_SEAL_AGAIN
#define is_sealed (seen.sealed && (seen.withheld & bit(s)))
#else
#define is_sealed seen.sealed
#endif

/* A write that loses gets the head as it is. A try may land long after it was sent, which is a pause before this step. */
inline replace() {
  if
  :: unchanged -> head.sealed = true; head.withheld = next; head.version++
  :: else
  fi;
  next = 0; read()
}

proctype Taker() {
  Head seen;
  byte s, next, left = 3;

  do
  :: atomic {
       left != 0;
       if
       :: left & 1 -> s = 0
       :: left & 2 -> s = 1
       fi;
       left = left & ~bit(s) }
     /* What it knows from the other shard's takeover may be of any age. */
     if
     :: atomic { !lost -> read() }
     :: seen.sealed
     fi;
     do
     :: atomic { seen.released & bit(s) -> break }
     :: atomic { !lost && !(seen.released & bit(s)) && !is_sealed && head.version < 6 ->
          if
          :: next = may_withhold
          :: next = may_withhold & ~bit(s)
          :: next = 0
          fi;
          replace() }
     :: atomic { !lost && seen.sealed && (seen.withheld & bit(s)) ->
          if
          :: next = seen.withheld & ~bit(s)
          :: next = 0
          fi;
          replace() }
#ifdef BREAK_CLAIM_WITHHELD
     :: atomic { seen.sealed -> break }
#else
     :: atomic { seen.sealed && !(seen.withheld & bit(s)) -> break }
#endif
     od;
     ownerTerm[s] = 2
  od
}

proctype Writer() {
  if
  :: atomic { !head.sealed -> head.released = 1; head.version++ }
  :: true
  fi;
  lost = true;
  atomic {
    lost = false; head.sealed = true; head.version++;
#ifdef BREAK_MEND_WITHHOLDS
    head.withheld = 3 & ~head.released
#else
    head.withheld = 0
#endif
  }
}

proctype Janitor() {
  atomic { !lost && !head.sealed -> head.sealed = true; head.version++ }
}

#ifdef BREAK_TRUST_ANY_SEALED_HEAD
#define proves(s) (!(head.released & bit(s)))
#else
#define proves(s) (head.sealed -> (head.withheld & bit(s)) != 0 : !(head.released & bit(s)))
#endif

/* What a copy would conclude from a read of the head at this instant. */
proctype Proofs() {
  atomic { !lost && ((proves(0) && ownerTerm[0] != 1) || (proves(1) && ownerTerm[1] != 1)) -> assert(false) }
}

init {
  atomic { run Taker(); run Taker(); run Writer(); run Janitor(); run Proofs() }
}
