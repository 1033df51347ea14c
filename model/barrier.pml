/*
 * A close, block or alias change against writes on their way, and against a failover. It follows ShardQueue.barrier and
 * PrimaryShard.write. Once the change is acknowledged, no write that it forbids may enter the log.
 *
 * No node is told of the change here, as when it counts as absent, so all rests on the barrier. A seal keeps records that are
 * not yet stored out of the log, which takeover.pml shows. Each BREAK_ flag removes one rule.
 */
#define PRIMARIES 3

bool forbidden;    /* the catalog in the bucket */
bool acknowledged;
bool knows[PRIMARIES];
bool serving[PRIMARIES];
bool sealed[PRIMARIES];
bool inTurn[PRIMARIES];
bool unstored[PRIMARIES];

proctype Log(byte me) {
  do
  :: atomic { unstored[me] && !sealed[me] -> assert(!acknowledged); unstored[me] = false }
  od
}

proctype Primary(byte me) {
  bool admitted;
#ifdef BREAK_READ_BEFORE_THE_SEAL
  knows[me] = forbidden;
#endif
  if
  :: me > 0 -> serving[me - 1]; sealed[me - 1] = true
  :: else
  fi;
#if !defined(BREAK_SUCCESSOR_READS_NOTHING) && !defined(BREAK_READ_BEFORE_THE_SEAL)
  knows[me] = forbidden;
#endif
  serving[me] = true;
  do
  :: atomic { inTurn[me] = true; admitted = !knows[me] }
     atomic { unstored[me] = unstored[me] || admitted; inTurn[me] = false }
  od
}

/* It may reach any primary that believes that it serves. */
proctype Change() {
  byte asked;
  forbidden = true;
  select (asked : 0 .. PRIMARIES - 1);
  serving[asked];
#ifndef BREAK_BARRIER_LEARNS_NOTHING
  knows[asked] = true;
#endif
#ifndef BREAK_BARRIER_TAKES_NO_TURN
  !inTurn[asked];
#endif
#if defined(BREAK_UNSTORED_WRITES_IGNORED)
  !sealed[asked];
#elif defined(BREAK_SEAL_IGNORED)
  !unstored[asked];
#else
  !unstored[asked] && !sealed[asked];
#endif
  acknowledged = true
}

init {
  byte number;
  atomic {
    for (number : 0 .. PRIMARIES - 1) { run Primary(number); run Log(number) }
    run Change()
  }
}
