/*
 * A copy at an old leader whose node has never heard of the follower that takes over (P3 across regions).
 * journal/second-region.md describes it. region-promote.pml has the writes.
 *
 * Nobody tells the node of the fence. It reads the catalog when it likes, and its reads may fail for as long as they like.
 * Time passes in ticks. Each BREAK_ flag removes one rule.
 */
#define LEASE  2
#define STANDS 3
#define TERMS  3

/* The old leader's bucket. */
bool fenced, sealed;
byte term = 1;

/* In ticks, which stop counting once more would make no difference. */
byte catalogAge, fenceAge;

bool knowsFence, newLeaderWrites;

active proctype Clock() {
  do
  :: atomic { catalogAge = catalogAge + (catalogAge <= LEASE); fenceAge = fenceAge + (fenced && fenceAge < STANDS) }
  od
}

/* Its successors take no writes behind a fence, but their heads hold the shard like any other. */
active proctype Failovers() {
  do
  :: atomic { term < TERMS -> term++; sealed = false }
  :: sealed = true
  od
}

active proctype NewLeader() {
  byte found;
  fenced = true;
  found = term;
  atomic { sealed = sealed || term == found; found = 0 }
#ifndef BREAK_WRITES_BEFORE_THE_FENCE_STANDS
  fenceAge >= STANDS;
#endif
  newLeaderWrites = true
}

inline read_catalog() { atomic { knowsFence = fenced; catalogAge = 0 } }

#ifdef BREAK_OLD_CATALOG_IS_TRUSTED
#define needs_no_look true
#else
#define needs_no_look (catalogAge <= LEASE)
#endif

#ifdef BREAK_SEALED_TERM_IS_TRUSTED
#define is_cleared (seen == cleared)
#else
#define is_cleared (held && seen == cleared)
#endif

/* A proof says that the copy lacked no write when the head was read. */
active proctype Copy() {
  byte seen, cleared;
  bool held, lacked;
  do
  :: read_catalog()
  :: atomic { seen = term; held = !sealed; lacked = newLeaderWrites }
     if
     :: is_cleared
     :: needs_no_look ->
#ifdef BREAK_LEASE_CLEARS_A_TERM
        cleared = seen
#else
        skip
#endif
     :: read_catalog(); cleared = seen
     fi;
     atomic { assert(knowsFence || !lacked); seen = 0; held = false; lacked = false }
  od
}
