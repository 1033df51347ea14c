/*
 * A rebuild's feeds, against a failover of the source and copies that arrive late or twice. It follows Feed, ShardChanges and
 * CopyStep. There is one id. Each write deletes it, or gives it a routing key that belongs in one of the target's two shards.
 *
 * Whenever the true primary's feed has caught up, the target holds exactly the source's state. switch.pml builds on that. Each BREAK_
 * flag removes one rule.
 */
#define WRITES 3
#define NOWHERE 2
#define UNSENT 255
#define copy(shard, asOf) sent[(shard) * (WRITES + 1) + (asOf)]
#define due(shard, state, seqNo) (state.home == shard -> seqNo : 0)

typedef Source { byte seqNo; byte home = NOWHERE; byte marker };

bool listed;        /* whether the catalog in the bucket has the rebuild */
Source logged;
Source applied[2];  /* by each primary */
bool knows[2];
byte owner;         /* the primary whose log is unsealed */
byte inherited;     /* the last write in the sealed log */
bool feeding[2];
byte cursor[2];
byte saved;         /* the cursor in the job's record */
byte sent[2 * (WRITES + 1)] = UNSENT;
byte holds[2];      /* the number of the write that each target shard has, or 0 */
byte fence[2];

inline assign(to, from) { to.seqNo = from.seqNo; to.home = from.home; to.marker = from.marker }

proctype Primary(byte me) {
  byte home;
  if
  :: me == 1 ->
     atomic {
       owner = 1; inherited = logged.seqNo; assign(applied[1], logged);
#ifndef BREAK_SUCCESSOR_READS_NO_CATALOG
       knows[1] = listed
#endif
     }
  :: else
  fi;
  do
  :: knows[me] = listed
  :: atomic {
       applied[me].seqNo < WRITES && owner == me ->
       select (home : 0 .. NOWHERE);
       applied[me].seqNo++;
       if
#ifdef BREAK_NEW_ROUTING_LEAVES_NO_MARKER
       :: home == NOWHERE -> applied[me].marker = applied[me].seqNo
#else
       :: home != applied[me].home && applied[me].home != NOWHERE -> applied[me].marker = applied[me].seqNo
#endif
#ifdef BREAK_NEW_DOCUMENT_DROPS_THE_MARKER
       :: else -> applied[me].marker = 0
#else
       :: else
#endif
       fi;
       applied[me].home = home; home = 0
     }
  :: atomic { owner == me && logged.seqNo < applied[me].seqNo -> assign(logged, applied[me]) }
#ifdef BREAK_MARKERS_EXPIRE
  :: applied[me].marker = 0
#else
  :: atomic { !knows[me] -> applied[me].marker = 0 }
#endif
  od
}

proctype Feed(byte me) {
  byte asOf;
  bool to[2];
  atomic {
#ifdef BREAK_DEPOSED_PRIMARY_STARTS_A_FEED
    knows[me];
#else
    knows[me] && owner == me;
#endif
    cursor[me] = saved; saved = 0; feeding[me] = true
  }
  do
  :: atomic {
#ifdef BREAK_UNLOGGED_WRITES_ARE_SENT
       cursor[me] < applied[me].seqNo;
#else
       cursor[me] < applied[me].seqNo && applied[me].seqNo == (owner == me -> logged.seqNo : inherited);
#endif
       asOf = applied[me].seqNo;
       to[0] = applied[me].home == 0 || applied[me].marker > cursor[me];
       to[1] = applied[me].home == 1 || applied[me].marker > cursor[me];
       copy(0, asOf) = (to[0] -> due(0, applied[me], asOf) : copy(0, asOf));
       copy(1, asOf) = (to[1] -> due(1, applied[me], asOf) : copy(1, asOf))
     }
     atomic {
       (!to[0] || fence[0] == asOf) && (!to[1] || fence[1] == asOf);
       cursor[me] = asOf; asOf = 0; to[0] = false; to[1] = false;
       if
       :: !feeding[1] -> saved = cursor[me]
       :: skip
       fi
     }
  od
}

proctype Target() {
  byte shard, asOf;
  do
  :: atomic {
       select (shard : 0 .. 1);
       select (asOf : 1 .. WRITES);
       if
#ifdef BREAK_NO_FENCE
       :: copy(shard, asOf) != UNSENT ->
#else
       :: copy(shard, asOf) != UNSENT && asOf >= fence[shard] ->
#endif
          holds[shard] = copy(shard, asOf); fence[shard] = asOf
       :: else
       fi;
       assert(!feeding[owner] || cursor[owner] != logged.seqNo || holds[shard] == due(shard, logged, logged.seqNo));
       shard = 0; asOf = 0
     }
  od
}

init {
  atomic { run Primary(0); run Primary(1); run Feed(0); run Feed(1); run Target() }
  listed = true
}
