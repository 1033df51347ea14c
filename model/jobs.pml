/*
 * A long job against dying and pausing runners, a cancellation and failovers. It follows JobRun, QueryJob, TalliedWrites and
 * PrimaryShard. No match is applied twice, nothing is applied after the end, the counts are true, and a job that reports no
 * reason to stop has applied every match.
 *
 * Any runner may stand still for ever, which is its death, and the next may start at any time. Match m goes to shard m % SHARDS,
 * but a runner may find that the first has changed and belongs in the other.
 * A failover drops what is not yet in the log, which takeover.pml shows. Each BREAK_ flag removes one rule.
 */
#define RUNNERS 2
#define SHARDS 2
#define MATCHES 3
#define CLOSED 9

/* The job's record in the bucket. */
byte holder, done;
bool closing, gaveReason, ended;
byte placed = SHARDS;

/* Where each runner sends the first match. */
byte firstTo[RUNNERS];
#define SHARD_OF(runner, match) (match == 0 -> firstTo[runner] : match % SHARDS)

/* Each shard's tally and documents: on its primary, and as its log has them. */
byte next[SHARDS], counted[SHARDS], applied[SHARDS * MATCHES];
byte loggedNext[SHARDS], loggedCounted[SHARDS], loggedApplied[SHARDS * MATCHES];
#define COPIES(match) (loggedApplied[match] + loggedApplied[MATCHES + match])

/* For each runner and match, 1 more than the position that its step comes after. A step that was sent may arrive at any time. */
byte sent[RUNNERS * MATCHES];
hidden byte i;

inline store(s) {
  loggedNext[s] = next[s];
#ifndef BREAK_COUNTS_NOT_IN_THE_LOG
  loggedCounted[s] = counted[s];
#endif
  for (i : s * MATCHES .. (s + 1) * MATCHES - 1) {
    assert(!ended || applied[i] == loggedApplied[i]);
    loggedApplied[i] = applied[i];
    assert(COPIES(i % MATCHES) <= 1)
  }
  skip
}

proctype Shard(byte me) {
  do
  :: d_step { store(me) }
  :: d_step {
       next[me] = loggedNext[me];
       counted[me] = loggedCounted[me];
       for (i : me * MATCHES .. (me + 1) * MATCHES - 1) { applied[i] = loggedApplied[i] }
       skip
     }
  od
}

#define MATCH (me % MATCHES)
#define ITS SHARD_OF(me / MATCHES, MATCH)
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
       applied[ITS * MATCHES + MATCH] < 2 -> applied[ITS * MATCHES + MATCH]++; counted[ITS]++; next[ITS] = MATCH + 1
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
       !stops && sending < MATCHES && (sending > 0 || holder == me + 1) ->
       if
       :: sending == 0 -> firstTo[me] = 0
       :: sending == 0 -> firstTo[me] = 1
       :: else
       fi;
#ifndef BREAK_PLACEMENT_NOT_SAVED
       /* The copy and the conflict that stands in for it are the same to a tally. */
       placed = (placed == SHARDS -> firstTo[me] : placed);
       firstTo[me] = placed;
#endif
       sent[me * MATCHES + sending] = after[SHARD_OF(me, sending)] + 1;
       after[SHARD_OF(me, sending)] = sending + 1;
       sending++
     }
  :: atomic { finished < sending && REPLIED[SHARD_OF(me, finished)] > finished -> finished++ }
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
    assert(total == COPIES(0) + COPIES(1) + COPIES(2));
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
