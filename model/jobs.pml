/*
 * A long job against dying and pausing runners, a cancellation and failovers. It follows JobRun, QueryJob, TalliedWrites and
 * PrimaryShard. No match is applied twice, nothing is applied after the end, the counts are true, and a job that reports no
 * reason to stop has applied every match.
 *
 * Any runner may stand still for ever, which is its death, and the next may start at any time. Match m goes to shard m % SHARDS.
 * A failover drops what is not yet in the log, which takeover.pml shows. Each BREAK_ flag removes one rule.
 */
#define RUNNERS 2
#define SHARDS 2
#define MATCHES 3
#define CLOSED 9

/* The job's record in the bucket. */
byte holder, done;
bool closing, gaveReason, ended;

/* Each shard's tally and documents: on its primary, and as its log has them. */
byte next[SHARDS], counted[SHARDS], applied[MATCHES];
byte loggedNext[SHARDS], loggedCounted[SHARDS], loggedApplied[MATCHES];

/* For each runner and match, 1 more than the position that its step comes after. A step that was sent may arrive at any time. */
byte sent[RUNNERS * MATCHES];
hidden byte i;

inline store(s) {
  loggedNext[s] = next[s];
#ifndef BREAK_COUNTS_NOT_IN_THE_LOG
  loggedCounted[s] = counted[s];
#endif
  for (i : 0 .. MATCHES - 1) {
    if
    :: i % SHARDS == s ->
       assert(applied[i] <= 1 && (!ended || applied[i] == loggedApplied[i]));
       loggedApplied[i] = applied[i]
    :: else
    fi
  }
  skip
}

proctype Shard(byte me) {
  do
  :: d_step { store(me) }
  :: d_step {
       next[me] = loggedNext[me];
       counted[me] = loggedCounted[me];
       for (i : 0 .. MATCHES - 1) { applied[i] = (i % SHARDS == me -> loggedApplied[i] : applied[i]) }
       skip
     }
  od
}

#define MATCH (me % MATCHES)
#define ITS (MATCH % SHARDS)
proctype Step(byte me) {
  do
  :: d_step {
       sent[me] > 0 &&
#ifndef BREAK_STEPS_OVERTAKE
       next[ITS] >= sent[me] - 1 &&
#endif
#ifndef BREAK_STEPS_REPEAT
       next[ITS] <= MATCH &&
#endif
       applied[MATCH] < 2 -> applied[MATCH]++; counted[ITS]++; next[ITS] = MATCH + 1
     }
  od
}

#ifdef BREAK_REPLY_BEFORE_THE_LOG
#define REPLIED next
#else
#define REPLIED loggedNext
#endif

proctype Runner(byte me) {
  byte sending, finished, total, s;
  byte after[SHARDS];
  bool stops;
  atomic { !ended && holder == me -> holder = me + 1; sending = done; finished = done; stops = gaveReason }
  do
  :: atomic {
       !stops && sending < MATCHES ->
       sent[me * MATCHES + sending] = after[sending % SHARDS] + 1;
       after[sending % SHARDS] = sending + 1;
       sending++
     }
  :: atomic { finished < sending && REPLIED[finished % SHARDS] > finished -> finished++ }
  :: atomic { holder == me + 1 && done < finished -> done = finished }
  :: atomic { !closing && !stops -> stops = true }
  :: stops || finished == MATCHES -> break
  od;
#ifndef BREAK_CLOSING_NOT_SAVED
  atomic { holder == me + 1 -> closing = true; done = finished; gaveReason = stops }
#endif
  for (s : 0 .. SHARDS - 1) {
    d_step {
#ifndef BREAK_TALLIES_LEFT_OPEN
      next[s] = CLOSED;
#endif
      store(s);
      total = total + counted[s]
    }
    skip
  }
  atomic {
    holder == me + 1 -> ended = true;
    assert(total == loggedApplied[0] + loggedApplied[1] + loggedApplied[2]);
    assert(stops || total == MATCHES)
  }
}

init {
  byte number;
  atomic {
    for (number : 0 .. SHARDS - 1) { run Shard(number) }
    for (number : 0 .. RUNNERS * MATCHES - 1) { run Step(number) }
    for (number : 0 .. RUNNERS - 1) { run Runner(number) }
  }
}
