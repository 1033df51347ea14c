/*
 * When a node may go by its cached catalog (C1). It follows RecentCatalog.isRecent, Leases.knownMillis and SharedCatalog.tell.
 * office.pml has why a controller's word can be relied on.
 *
 * The others take the node to be a stranger, absent or live. A change waits for a live node to confirm it, waits out the lease of an
 * absent one, and ignores a stranger. Times are ages in ticks, which stop at LEASE. Each BREAK_ flag removes one rule.
 */
#define LEASE 3
#define older(age) (age < LEASE -> age + 1 : LEASE)

mtype = { STRANGER, ABSENT, LIVE };
mtype standing = STRANGER;
byte stored, acknowledged, storedAge;

/* The node. */
byte cached, readAge = LEASE, knownAge;
bool known, vouched, caughtUp;
bool reading, readSinceJoin;
byte inFlight, sentAge;

active proctype Time() {
  do
  :: d_step {
       storedAge = older(storedAge); readAge = older(readAge); sentAge = older(sentAge);
       knownAge = (known -> older(knownAge) : 0)
     }
  od
}

active proctype Changes() {
  do
  :: d_step { stored == acknowledged && stored < 2 -> stored++; storedAge = 0 }
  :: d_step { standing == STRANGER -> acknowledged = stored }
  :: d_step { standing != STRANGER -> cached = stored; acknowledged = stored }
#ifdef BREAK_ABSENT_NODE_IS_NOT_WAITED_OUT
  :: d_step { standing == ABSENT -> acknowledged = stored }
#else
  :: d_step { standing == ABSENT && storedAge == LEASE -> acknowledged = stored }
#endif
  od
}

/* A node is counted out only once it no longer relies on a vouch, and dropped only once it no longer relies on its name. */
active proctype Membership() {
  do
  :: d_step { standing == STRANGER -> standing = ABSENT }
  :: d_step { standing == ABSENT -> standing = LIVE }
  :: d_step { standing == LIVE && !vouched -> standing = ABSENT }
  :: d_step { standing == ABSENT && !known -> standing = STRANGER }
  :: d_step { standing != STRANGER -> known = true }
  :: d_step {    /* a join, which leaves the lease as it is */
       standing == LIVE && !vouched -> vouched = true; known = true;
#ifndef BREAK_A_JOIN_NEEDS_NO_READ
       caughtUp = false; readSinceJoin = false
#endif
     }
  :: vouched = false
  :: d_step { !vouched -> known = false; knownAge = 0 }
  od
}

active proctype Node() {
  do
  :: d_step { !reading -> reading = true; readSinceJoin = true; inFlight = stored; sentAge = 0 }
  :: d_step {
       reading -> reading = false; readAge = sentAge;
       cached = (inFlight > cached -> inFlight : cached);
       caughtUp = caughtUp || readSinceJoin
     }
#ifdef BREAK_A_READ_FROM_BEFORE_IT_WAS_KNOWN_COUNTS
  :: d_step { known && readAge < LEASE -> assert(cached >= acknowledged) }
#else
  :: d_step { known && readAge < knownAge -> assert(cached >= acknowledged) }
#endif
  :: d_step { vouched && caughtUp -> assert(cached >= acknowledged) }
  od
}
