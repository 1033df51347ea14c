/*
 * Which witnesses a takeover must wait for, to learn of every slot that was acknowledged (P1).
 * It follows WitnessReceipts, Publisher and Witnesses.ask. witnesses.pml has what the takeover does with the count.
 *
 * A set of witnesses has a bit for each. Any note or receipt may be late or lost. Each BREAK_ flag removes one rule.
 */
#define SLOTS 3
#define BOTH  3
#define has(set, w) ((set >> w) & 1)

byte told, acknowledged, receipt[2];    /* the writer's counts */
byte excused, unnamed, inHead;          /* what it goes by, of its heads */
byte heard[2];
byte reliable = BOTH, storedSlots;      /* the stored head */

#ifdef BREAK_NO_RECEIPT
#define settled(w) true
#else
#define settled(w) (receipt[w] > acknowledged || has(excused, w))
#endif

#ifdef BREAK_HEAD_DOES_NOT_STAND_IN
#define has_witness true
#else
#define has_witness (unnamed != BOTH || inHead > acknowledged)
#endif

#ifdef BREAK_RELIABLE_WHILE_BEHIND
#define caught_up(w) true
#else
#define caught_up(w) (receipt[w] >= acknowledged)
#endif

active proctype Log() {
  do
  :: atomic { told < SLOTS -> told++ }
  :: atomic { heard[0] < told -> heard[0]++ }
  :: atomic { heard[1] < told -> heard[1]++ }
  :: atomic { receipt[0] < heard[0] -> receipt[0]++ }
  :: atomic { receipt[1] < heard[1] -> receipt[1]++ }
  :: atomic { acknowledged < told && settled(0) && settled(1) && has_witness -> acknowledged++ }
  od
}

active proctype Publisher() {
  byte doubted, count;
  do
  :: atomic {
       doubted = BOTH;
       if :: caught_up(0) -> doubted = doubted - 1 :: true fi;
       if :: caught_up(1) -> doubted = doubted - 2 :: true fi;
       count = (doubted -> told : 0);
#if defined(BREAK_EXCUSED_BEFORE_STORED)
       excused = doubted;
#elif !defined(BREAK_EXCUSED_UNTIL_STORED)
       excused = excused & doubted;
#endif
#ifndef BREAK_NAMED_UNTIL_STORED
       unnamed = unnamed | doubted
#endif
     }
     atomic { reliable = BOTH - doubted; storedSlots = count }
     atomic { excused = doubted; unnamed = doubted; inHead = count }
  od
}

/* It goes by the head and any one witness that the head calls reliable. */
active proctype Takeover() {
  byte named, known, before;
  atomic { named = reliable; known = storedSlots; before = acknowledged }
  if
  :: has(named, 0) -> assert(known >= before || heard[0] >= before)
  :: has(named, 1) -> assert(known >= before || heard[1] >= before)
  :: else -> assert(known >= before)
  fi
}
