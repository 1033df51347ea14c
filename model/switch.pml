/*
 * A rebuild's switch, against writes, a failover, and other nodes that end its hold or begin another. It follows Switch and SwitchHold.
 * rebuild.pml shows that the target has every write up to a feed's cursor, and barrier.pml has the steps of a barrier.
 *
 * At the switch the target shows every write in the source's log, and that log gets no more. Each BREAK_ flag removes one rule.
 */
#define WRITES 3

mtype = { BUILDING, HOLDING, SWITCHED };

mtype stage = BUILDING; /* the catalog in the bucket */
byte attempt;
mtype knows[2] = BUILDING;
byte owner;             /* the primary whose log is unsealed */
byte applied[2];
byte logged;
byte cursor[2];
byte copied;
byte shown;

proctype Primary(byte me) {
  if
  :: me == 1 ->
     atomic {
       owner = 1; applied[1] = logged;
#ifndef BREAK_SUCCESSOR_READS_NO_CATALOG
       knows[1] = stage
#endif
     }
  :: else
  fi;
  do
  :: knows[me] = stage
#ifdef BREAK_HOLD_ENDS_BY_TIME_ALONE
  :: atomic { knows[me] == HOLDING -> knows[me] = BUILDING }
#endif
  :: atomic { applied[me] < WRITES && knows[me] == BUILDING -> applied[me]++ }
  :: atomic { owner == me && logged < applied[me] -> assert(stage != SWITCHED); logged++ }
  :: atomic { owner == me -> cursor[me] = logged; copied = logged }
  od
}

proctype Others() {
  do
  :: atomic { stage == HOLDING -> stage = BUILDING }
  :: atomic { stage == BUILDING && attempt < 2 -> stage = HOLDING; attempt++ }
  od
}

proctype Switch() {
  byte mine, asked, last;
  atomic { stage == HOLDING -> mine = attempt }
  atomic {
    select (asked : 0 .. owner);
#ifndef BREAK_FEED_LEARNS_NOTHING
    knows[asked] = stage;
#endif
    last = applied[asked]
  }
#ifndef BREAK_SEAL_IGNORED
  owner == asked;
#endif
  cursor[asked] >= last;
#ifndef BREAK_TARGET_NOT_REFRESHED
  shown = copied;
#endif
  atomic {
#ifdef BREAK_ANY_HOLD_WILL_DO
    stage == HOLDING;
#else
    stage == HOLDING && attempt == mine;
#endif
    stage = SWITCHED; assert(shown == logged)
  }
}

init {
  atomic { run Primary(0); run Primary(1); run Others(); run Switch() }
}
