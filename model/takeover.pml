/*
 * One shard passing between writers, by seals, release or forfeit, and perhaps back to an earlier one (P1, P4).
 * It follows Takeover, Seals, WriterLog, Publisher, HeadReader and the log's part of WriterCleanup and Janitor.
 *
 * Each atomic block has at most one request to the store. Any writer may take the shard at any moment, so every
 * pause, crash and false suspicion is one of the interleavings. A set of operations is a bit mask, and each
 * operation has a log slot to itself. Each BREAK_ flag removes one rule.
 */
#define WRITERS 3            /* 0 starts with the shard, each tries once to take it, and 2 only publishes */
#define WRITES  2            /* in all; Log() has a line for each */
#define SLOTS   3            /* one more, for the seal */
#define FREE    0
#define SEAL    255
#define OPEN    255
#define NOBODY  255

#define slot(w, n)     logs[(w) * SLOTS + (n)]
#define includes(a, b) (((a) & (b)) == (b))

typedef Head { bool sealed; byte logStart; byte logEnd = OPEN; byte term; byte ops; bool released;  /* term 0: no entry */
               byte keptFrom; byte keptTo; byte unopened }  /* the log of a forfeited entry; a term forfeited with no entry */
typedef Owner { byte term; byte writer; byte ops; byte logOf; byte logFrom; byte logTo }
typedef Memory { byte term; byte record[WRITES]; bool stored[WRITES]; byte sent; byte confirmed;
                 byte early }  /* written before the term's first checkpoint was published, and so not to be acknowledged yet */

Head head[WRITERS];
Owner owner;
byte logs[WRITERS * SLOTS];
Memory memory[WRITERS];

/* What an outside observer knows. */
byte written, acked, latestOps, latestTerm = 1;

#ifdef BREAK_ENTRY_OF_ANY_TERM
#define has_entry(w, t) (head[w].term != 0)
#else
#define has_entry(w, t) (head[w].term == (t))
#endif

/* TermExpiry.isOver, with a shard that settles at its first checkpoint. cleanup.pml has the wait for the copies. */
#ifdef BREAK_OVER_BEFORE_SUCCESSOR_PUBLISHES
#define is_over(t) (owner.term > (t))
#else
#define is_over(t) (owner.term > (t) && head[owner.writer].term == owner.term)
#endif

#ifdef BREAK_NO_HEAD_CONDITION
#define may_publish true
#else
#define may_publish (!head[me].sealed)
#endif

/* An answer that wrote nothing waits for a read of the head. */
#ifdef BREAK_GET_WITHOUT_HEAD_READ
#define may_answer_get true
#else
#define may_answer_get (!head[me].sealed)
#endif

#ifdef BREAK_FORFEIT_BEFORE_LOG_IS_STORED
#define all_stored true
#else
#define all_stored (memory[me].confirmed == memory[me].sent)
#endif

/* Leaves the seal's slot in n. */
inline seal_log(victim) {
  do
  :: atomic { slot(victim, n) == FREE ->
#ifndef BREAK_NO_LOG_SEAL
       slot(victim, n) = SEAL;
#endif
       break }
  :: atomic { slot(victim, n) == SEAL -> break }
  :: atomic { slot(victim, n) != FREE && slot(victim, n) != SEAL -> n++ }
  od
}

/* The checkpoint does not wait for the log: it may hold records that are not stored yet. */
inline publish(final) {
  assert(memory[me].term == owner.term);    /* not deposed */
  assert(includes(ops, latestOps));         /* no rollback */
  assert(includes(ops, acked));             /* no acknowledged write is missing */
  head[me].term = memory[me].term; head[me].ops = ops; head[me].released = final;
  head[me].keptFrom = 0; head[me].keptTo = 0; head[me].unopened = 0;
  head[me].logStart = memory[me].confirmed;
  latestOps = ops; latestTerm = memory[me].term
}

inline acknowledge(n) {
  assert(memory[me].term >= latestTerm || includes(latestOps, memory[me].record[n]));
  acked = acked | memory[me].record[n]
}

inline write() {
  ops = ops | (1 << written);
  memory[me].record[memory[me].sent] = 1 << written; memory[me].sent++; written++
}

inline forget_owner() {
  o.term = 0; o.writer = 0; o.ops = 0; o.logOf = 0; o.logFrom = 0; o.logTo = 0; n = 0
}

proctype Primary(byte me) {
  Owner o;
  byte ops, n;
  bool tried;

  if
  :: me == 0 -> goto serving
  :: else
  fi;

idle:
  atomic {
    !tried; tried = true;
    o.term = owner.term; o.writer = owner.writer; o.ops = owner.ops;
    o.logOf = owner.logOf; o.logFrom = owner.logFrom; o.logTo = owner.logTo;
    ops = 0
  }
  if
  :: atomic { has_entry(o.writer, o.term) && head[o.writer].released -> goto released }
  :: atomic { head[o.writer].unopened == o.term -> goto claim }
  :: true
  fi;

#ifdef BREAK_LOG_SEALED_BEFORE_HEAD
  n = head[o.writer].logStart;
  seal_log(o.writer);
  head[o.writer].sealed = true;
#else
  /* The log's first reads leave before the seal. "ops" has the start that they went by. */
  atomic { n = head[o.writer].logStart; ops = n; if :: slot(o.writer, n) != FREE && slot(o.writer, n) != SEAL -> n++ :: else fi }
  atomic {
    head[o.writer].sealed = true;
#ifndef BREAK_EARLY_READS_OF_ANOTHER_START
    n = (ops == head[o.writer].logStart -> n : head[o.writer].logStart);
#endif
    ops = 0
  }
  seal_log(o.writer);
#endif

  atomic {
    if
    :: has_entry(o.writer, o.term) && head[o.writer].released ->
released:
       o.ops = head[o.writer].ops; o.logOf = NOBODY; o.logFrom = 0; o.logTo = 0; ops = 0; n = 0;
#ifndef BREAK_FORFEITED_LOG_NOT_REPLAYED
       if
       :: head[o.writer].keptTo > 0 -> o.logOf = o.writer; o.logFrom = head[o.writer].keptFrom; o.logTo = head[o.writer].keptTo
       :: else
       fi
#endif
    :: has_entry(o.writer, o.term) && !head[o.writer].released ->
       o.ops = head[o.writer].ops; o.logOf = o.writer; o.logFrom = head[o.writer].logStart; o.logTo = n
    :: else ->    /* it never published in its term, so the base stays, with its log */
#ifdef BREAK_BASE_LOG_NOT_INHERITED
       o.logTo = o.logFrom;
#endif
       n = 0
    fi
  }
claim:
  atomic {
    if
#ifndef BREAK_NO_OWNER_CONDITION
    :: owner.term != o.term -> forget_owner(); ops = 0; goto idle
#endif
    :: else ->
       owner.term = o.term + 1; owner.writer = me; owner.ops = o.ops;
       owner.logOf = o.logOf; owner.logFrom = o.logFrom; owner.logTo = o.logTo;
       memory[me].term = owner.term; ops = o.ops; n = o.logFrom
    fi
  }

  /* The log is replayed only now, so it may be read long after it was sealed. */
  do
  :: atomic { n < o.logTo && slot(o.logOf, n) != FREE && slot(o.logOf, n) != SEAL -> ops = ops | slot(o.logOf, n); n++ }
  :: atomic { n < o.logTo && (slot(o.logOf, n) == FREE || slot(o.logOf, n) == SEAL) ->
       assert(latestTerm > memory[me].term);    /* a log is gone only once nobody needs it */
       forget_owner(); ops = 0; goto idle }
  :: atomic { n >= o.logTo -> forget_owner(); n = memory[me].sent; break }
  od;

/* The first checkpoint has been captured. Writes go into the log from slot n on, while it is on its way. */
  do
  :: atomic { written < WRITES && me != 2 -> memory[me].early = memory[me].early | (1 << written); write() }
  :: atomic { may_publish ->
       ops = ops & ~memory[me].early; publish(false); ops = ops | memory[me].early;
#ifndef BREAK_START_PASSES_EARLY_WRITES
       head[me].logStart = (n < memory[me].confirmed -> n : memory[me].confirmed);
#endif
       do
       :: n < memory[me].confirmed -> acknowledge(n); n++
       :: else -> break
       od;
       memory[me].early = 0; n = 0; break }
  :: atomic { may_publish && me != 2 -> head[me].unopened = memory[me].term; ops = 0; n = 0; goto idle }
  od;

serving:
  do
  :: atomic { written < WRITES && me != 2 -> write() }
  :: atomic { may_answer_get && !includes(ops, acked) -> assert(false) }
  :: atomic { may_publish -> publish(false) }
  :: atomic { may_publish && me != 2 -> publish(true);
#ifndef BREAK_RESUME_AFTER_RELEASE
       ops = 0; goto idle
#endif
     }
  :: atomic { may_publish && me == 0 && all_stored ->    /* its index has failed, so there is no final checkpoint */
       head[me].released = true;
       if
       :: head[me].logStart < memory[me].confirmed -> head[me].keptFrom = head[me].logStart; head[me].keptTo = memory[me].confirmed
       :: else
       fi;
       head[me].logStart = memory[me].confirmed; ops = 0; goto idle }
  od
}

#ifdef BREAK_ACK_BEFORE_PUBLISH
#define is_held(n) false
#else
#define is_held(n) ((memory[me].record[n] & memory[me].early) != 0)
#endif

/* A try may land at any time, even after its slot was stored and deleted. */
#define put(n) atomic { memory[me].sent > n && slot(me, n) == FREE -> slot(me, n) = memory[me].record[n]; memory[me].stored[n] = true }

#ifdef BREAK_TRIM_PAST_HEAD
#define trim(n) atomic { memory[me].confirmed > n && slot(me, n) != FREE -> slot(me, n) = FREE }
#elif defined(BREAK_TRIM_FORFEITED_LOG)
#define trim(n) atomic { head[me].logStart > n && slot(me, n) != FREE -> slot(me, n) = FREE }
#else
#define trim(n) atomic { head[me].logStart > n && (head[me].keptTo == 0 || head[me].keptFrom > n) && slot(me, n) != FREE -> slot(me, n) = FREE }
#endif

#ifdef BREAK_FORGET_RELEASE_AT_ONCE
#define may_forget true
#else
#define may_forget is_over(head[me].term)
#endif

/* What a writer does whether or not it holds the shard. */
proctype Log(byte me) {
  do
  :: put(0)
  :: put(1)
  :: atomic { memory[me].confirmed < memory[me].sent && memory[me].stored[memory[me].confirmed] ->
       if :: is_held(memory[me].confirmed) :: else -> acknowledge(memory[me].confirmed) fi;
       memory[me].confirmed++ }
#ifdef BREAK_ACK_OUT_OF_ORDER
  :: atomic { memory[me].stored[1] -> acknowledge(1) }
#endif
  :: trim(0)
  :: trim(1)
  :: atomic { may_publish && head[me].released && may_forget -> head[me].term = 0; head[me].ops = 0; head[me].released = false;
       head[me].keptFrom = 0; head[me].keptTo = 0 }
  od
}

#define unneeded(w) (head[w].term == 0 || is_over(head[w].term))

/* Removes one writer's log. It may start again at any point, as after a crash. */
proctype Janitor(byte w) {
  byte n;
start:
#ifdef BREAK_JUDGE_BEFORE_SEALING
  unneeded(w);
  atomic { head[w].sealed = true; n = head[w].logStart }
#else
  atomic { head[w].sealed = true }
  atomic { head[w].logEnd != OPEN || unneeded(w); n = head[w].logStart }
#endif
  if
  :: head[w].logEnd == OPEN -> seal_log(w)
  :: else
  fi;
#ifndef BREAK_LOG_END_NOT_NOTED
  atomic { head[w].logEnd = (head[w].logEnd == OPEN -> n : head[w].logEnd); n = head[w].logEnd }
#endif
#ifdef BREAK_DELETE_SEAL
  n = OPEN;
#endif
  do
  :: atomic { n != 0 && slot(w, 0) != FREE -> slot(w, 0) = FREE }
  :: atomic { n != 1 && slot(w, 1) != FREE -> slot(w, 1) = FREE }
  :: atomic { n != 2 && slot(w, 2) != FREE -> slot(w, 2) = FREE }
  :: atomic { n = 0; goto start }
  od
}

#if defined(BREAK_TRUST_SEALED_HEAD)
#define holds(w) (head[w].term != 0 && !head[w].released)
#elif defined(BREAK_TRUST_RELEASED_ENTRY)
#define holds(w) (head[w].term != 0 && !head[w].sealed)
#else
#define holds(w) (head[w].term != 0 && !head[w].sealed && !head[w].released)
#endif
#define proves_wrongly(w) (holds(w) && (head[w].term != latestTerm || head[w].ops != latestOps))

/* What a copy would conclude from a read at this instant: from any head alone, or with the owner record around it. */
proctype Proofs() {
  atomic {
    proves_wrongly(0) || proves_wrongly(1) || proves_wrongly(2) ||
      (has_entry(owner.writer, owner.term) -> head[owner.writer].ops : owner.ops) != latestOps;
    assert(false)
  }
}

init {
  atomic {
    owner.term = 1; owner.logOf = NOBODY; head[0].term = 1; memory[0].term = 1;
    run Primary(0); run Primary(1); run Primary(2);
    run Log(0); run Log(1);
    run Proofs(); run Janitor(0)
  }
}
