/*
 * Two shards on one writer, which share its log and the one log start in its head (P1).
 * It follows WriterLog's marks, PrimaryTerm.publishChanges, UnpublishedRecords and Publisher.publishRound.
 *
 * Writes arrive on other threads, between any two steps of a capture. Shard 1 joins while the writer runs, and
 * either shard may be released while the other stays. Each shard has a successor of its own. A set of operations is a
 * bit mask. Each BREAK_ flag removes one rule.
 */
#define WRITES 2             /* in all */
#define SLOTS  3             /* the last is only for the seal */
#define FREE   0
#define SEAL   255
#define NONE   9

#define includes(a, b) (((a) & (b)) == (b))
#define min(a, b)      ((a) < (b) -> (a) : (b))

typedef Entry { bool present; bool released; byte ops }
typedef Head { byte logStart; Entry entry[2] }
typedef Shard { byte ops; byte mark = NONE; byte capturedFrom = NONE; Entry newest; bool staged }

Head head;
bool sealed;
byte log[SLOTS];

/* The writer's memory. */
Shard shard[2];
byte records[SLOTS], open, confirmed, trimBelow;

byte written, acked;
bool over[2];                /* a successor has published the shard */

inline write(s) {
  shard[s].ops = shard[s].ops | (1 << written);
  records[open] = records[open] | (1 << written);
  shard[s].mark = min(shard[s].mark, open);
  written++
}

#define may_write (serving && written < WRITES && open < SLOTS - 1)

/* One step of the tenure, after any number of writes. */
#define after_writes(step) do :: atomic { may_write -> write(s) } :: atomic { step; break } od

inline take_mark() {
#ifndef BREAK_MARK_DROPPED_AT_CAPTURE
  shard[s].capturedFrom = shard[s].mark;
#endif
  shard[s].mark = NONE
}

inline stage() {
  shard[s].newest.present = true; shard[s].newest.released = final; shard[s].newest.ops = captured;
  shard[s].staged = true; captured = 0
}

proctype Tenure(byte s) {
  bool serving = s == 0, final;
  byte captured;
  do
  :: atomic { may_write -> write(s) }
  :: !final ->
     if
     :: atomic { serving -> serving = false; final = true }
     :: !serving || shard[s].mark != NONE
     fi;
#ifdef BREAK_MARK_TAKEN_AFTER_CAPTURE
     after_writes(captured = shard[s].ops);
     after_writes(take_mark());
#else
     after_writes(take_mark());
     after_writes(captured = shard[s].ops);
#endif
     after_writes(stage());
     after_writes(!shard[s].staged; serving = !final)
  od
}

#define first_needed(s) (shard[s].capturedFrom != NONE && !shard[s].staged -> shard[s].capturedFrom : shard[s].mark)

#ifdef BREAK_START_FROM_THIS_ROUND_ONLY
#define holds_back(s) (shard[s].staged -> first_needed(s) : NONE)
#else
#define holds_back(s) first_needed(s)
#endif

inline copy_entry(to, from) {
  to.present = from.present; to.released = from.released; to.ops = from.ops
}

proctype Publisher() {
  Head next;
  Entry none;
  bool carries[2];
  byte s;
  do
  :: atomic {
       next.logStart = min(holds_back(0), holds_back(1));
       next.logStart = min(next.logStart, confirmed);
       for (s : 0 .. 1) { copy_entry(next.entry[s], shard[s].newest); carries[s] = shard[s].staged }
#ifdef BREAK_TRIM_BEFORE_HEAD_IS_STORED
       trimBelow = next.logStart
#endif
     }
     atomic {
       !sealed;
       head.logStart = next.logStart;
       for (s : 0 .. 1) { copy_entry(head.entry[s], next.entry[s]); copy_entry(next.entry[s], none) }
     }
     atomic {
       trimBelow = next.logStart; next.logStart = 0;
       for (s : 0 .. 1) {
         if
         :: carries[s] -> shard[s].staged = false; shard[s].capturedFrom = NONE; carries[s] = false
         :: else
         fi
       }
     }
  od
}

#define put(n)  atomic { open > n && log[n] == FREE -> log[n] = records[n] }
#define trim(n) atomic { trimBelow > n && log[n] != FREE -> log[n] = FREE }

proctype Log() {
  do
  :: atomic { records[open] != 0 -> open++ }
  :: put(0)
  :: put(1)
  :: atomic { confirmed < open && log[confirmed] == records[confirmed] -> acked = acked | records[confirmed]; confirmed++ }
  :: trim(0)
  :: trim(1)
  od
}

proctype Successor(byte s) {
  byte ops, n;
  if
  :: atomic { head.entry[s].released -> ops = head.entry[s].ops }
  :: atomic { head.entry[s].present -> sealed = true; ops = head.entry[s].ops; n = head.logStart }
     do
     :: atomic { log[n] == FREE || log[n] == SEAL -> log[n] = SEAL; n = 0; break }
     :: atomic { log[n] != FREE && log[n] != SEAL -> ops = ops | log[n]; n++ }
     od
  fi;
  over[s] = true;
  /* Nothing of this shard that was acknowledged, or ever will be, is missing. */
  atomic { !includes(ops, acked & shard[s].ops); assert(false) }
}

#define is_over(s) (!head.entry[s].present || over[s])

/* takeover.pml has the janitor's care for the seal. */
proctype Janitor() {
#ifdef BREAK_LOG_DELETED_AFTER_ONE_SHARD
  sealed && (over[0] || over[1]);
#else
  sealed && is_over(0) && is_over(1);
#endif
  do
  :: atomic { log[0] != FREE && log[0] != SEAL -> log[0] = FREE }
  :: atomic { log[1] != FREE && log[1] != SEAL -> log[1] = FREE }
  od
}

init {
  atomic {
    head.entry[0].present = true; shard[0].newest.present = true;
    run Tenure(0); run Tenure(1); run Publisher(); run Log(); run Successor(0); run Successor(1); run Janitor()
  }
}
