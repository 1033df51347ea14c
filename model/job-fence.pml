/*
 * A job that creates an index, against dying and pausing runners, late PUTs, a cancellation and a client that deletes the index. It
 * follows JobFence and JobService.clearCatalog, as jobs.pml follows a job's writes. The index is created at most once, never after the
 * job's end, and the job's result says truly whether it was.
 *
 * Any runner may stand still for ever, and the next may start at any time. Each BREAK_ flag removes one rule.
 */
#define RUNNERS 3

/* The job's record. */
byte holder;
bool ended;

/* The catalog. */
byte version;
bool exists, noted;

byte creations;

/* For each runner, 1 more than the version that its PUT must match. It may arrive at any time. */
byte sent[RUNNERS];

proctype Put(byte me) {
  d_step {
    sent[me] == version + 1 -> version++; exists = true; creations++;
#ifndef BREAK_CREATION_NOT_NOTED
    noted = true;
#endif
    assert(creations == 1 && !ended)
  }
}

#define IS_RUNNER (holder == me + 1 && !ended)

proctype Runner(byte me) {
  byte seen;
  bool made;
  atomic { !ended && holder == me -> holder = me + 1 }
  if
  :: skip /* It is cancelled. */
  :: atomic { seen = version; made = noted || exists }
#ifndef BREAK_RECORD_NOT_READ_AFTER_CATALOG
     IS_RUNNER;
#endif
     sent[me] = (made -> 0 : seen + 1)
  fi;
#ifndef BREAK_DOUBT_NOT_SETTLED
  atomic { version = (me > 0 || (sent[me] > 0 && !noted) -> version + 1 : version) }
#endif
  made = noted || exists;
#ifdef BREAK_NOTE_CLEARED_BEFORE_THE_END
  atomic { noted = false; version++ }
#endif
  atomic { IS_RUNNER -> ended = true; assert(made == (creations == 1)) }
}

init {
  byte number;
  atomic { for (number : 0 .. RUNNERS - 1) { run Runner(number); run Put(number) } }
  do
  :: d_step { exists -> exists = false; version++ }
  :: d_step { ended && noted -> noted = false; version++ }
  od
}
