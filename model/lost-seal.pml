/*
 * A store that loses a log's seal, and how the writer still learns that it is deposed before it acknowledges (P1, P4).
 * It follows WitnessReceipts, Witnesses, WriterLog.acknowledge and Takeover.depose.
 *
 * The writer awaits the receipts of the one witness, or has never told it of the log, or has a head that doubts it: see
 * receipts.pml. The witness may restart and forget all. The takeover may reach it or not, and may wait until the writer's
 * last look at its head has expired. Each BREAK_ flag removes one rule.
 */
#define SLOTS    3
#define OPEN     9
#define RELIABLE 1
#define UNTOLD   2
#define DOUBTED  3

bool headSealed, sealInLog, expired;
byte stored, logEnd = OPEN;
byte witness, heard, token = 1;

active proctype Writer() {
  byte receipt = 1, checked = 1;
  if
  :: witness = RELIABLE
  :: witness = UNTOLD
  :: witness = DOUBTED
  fi;
  do
  :: atomic { stored < SLOTS && !sealInLog -> stored++ }
     if
     :: atomic {
          witness == RELIABLE; heard = stored;
#ifndef BREAK_NO_RECEIPT
          receipt = token
#endif
        }
     :: atomic { witness == DOUBTED -> if :: heard = stored :: true fi }
#ifndef BREAK_HEAD_DOES_NOT_STAND_IN
        !headSealed    /* with no reliable witness, it writes a head for each slot */
#endif
     :: witness == UNTOLD
     fi;
     if
     :: receipt != checked -> !headSealed; checked = receipt
#ifndef BREAK_LOOK_NEVER_EXPIRES
     :: expired -> !headSealed
#endif
#ifndef BREAK_NO_LOOK_AFTER_FIRST_SLOT
     :: stored == 1 -> !headSealed
#endif
     :: else
     fi;
     assert(stored <= logEnd)    /* it acknowledges */
  od
}

active proctype Restart() {
#ifdef BREAK_TOKEN_REUSED
  atomic { token = 1; heard = 0 }
#else
  atomic { token = 10; heard = 0 }
#endif
}

#ifdef BREAK_ANY_ANSWER_WILL_DO
#define knows true
#else
#define knows (heard > 0)
#endif

active proctype Takeover() {
  bool warned;
  witness != 0;
#ifdef BREAK_ASK_BEFORE_SEALING
  atomic { token++; warned = knows }
  headSealed = true;
#else
  headSealed = true;
  if
  :: atomic { token++; warned = knows }
  :: true    /* silence, or a refused connection */
  fi;
#endif
  if
  :: warned || witness == DOUBTED || stored == 0
#ifdef BREAK_NO_WAIT
  :: else
#else
  :: else -> expired = true
#endif
  fi;
  atomic { sealInLog = true; logEnd = stored }
  sealInLog = false
}
