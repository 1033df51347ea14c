/*
 * A store that loses a log's seal, and how the writer still learns that it is deposed before it acknowledges (P1, P4).
 * It follows Receipts, Witnesses, WriterLog.acknowledge and Takeover.depose.
 *
 * The one witness is the reliable one that the takeover waits for: see receipts.pml. It may restart and forget all.
 * The takeover may give up on a silent witness, by when the writer's last look has expired.
 * Each BREAK_ flag removes one rule.
 */
#define SLOTS 3
#define OPEN  9

bool headSealed, sealInLog, expired;
byte stored, logEnd = OPEN;
byte token = 1;

active proctype Writer() {
  byte receipt, checked;
  do
  :: atomic { stored < SLOTS && !sealInLog -> stored++ }
#ifndef BREAK_NO_RECEIPT
     receipt = token;
#endif
     if
     :: receipt != checked -> !headSealed; checked = receipt
#ifndef BREAK_LOOK_NEVER_EXPIRES
     :: expired -> !headSealed
#endif
     :: else
     fi;
     assert(stored <= logEnd)    /* it acknowledges */
  od
}

active proctype Restart() {
#ifdef BREAK_TOKEN_REUSED
  token = 1
#else
  token = 10
#endif
}

active proctype Takeover() {
#ifdef BREAK_ASK_BEFORE_SEALING
  token++; headSealed = true;
#else
  if
  :: headSealed = true; token++
  :: headSealed = true; expired = true
  fi;
#endif
  atomic { sealInLog = true; logEnd = stored }
  sealInLog = false
}
