/*
 * What the roll's entries promise. It follows Entries and Leases.
 *
 * Names: refreshes wait for a node by its name, so a process may confirm one only if no other with its name may be serving.
 * A process serves for a while after it last read that the roll has it. Levels: no member lacks the roll's feature level.
 *
 * Two processes share a name, and only the first has the newer level. The controller may change at any time, and then knows only
 * the roll. A wait ends all that was granted before it began. Each BREAK_ flag removes one rule.
 */
#define FREE   0
#define VACANT 3

byte holder = FREE, level = 1;  /* The roll. */
bool contested;

byte serves, sure;  /* A bit for each process. */
bool waited;        /* The controller has waited since it stored the holder. */

#define levelOf(p) (3 - (p))

inline change(next) {
  holder = next;
#ifndef BREAK_WAIT_COUNTS_FROM_AN_EARLIER_HOLDER
  waited = false
#endif
}

proctype Process(byte p) {
  do
  :: atomic {
       holder == p -> serves = serves | p; assert(levelOf(p) >= level);
#ifndef BREAK_CONFIRMS_WHILE_CONTESTED
       if :: contested -> sure = sure & ~p :: else -> sure = sure | p fi
#else
       sure = sure | p
#endif
     }
  /* A write that it confirms must be on every copy that may serve. One that has lost the name hears of none. */
  :: atomic { holder == p && (sure & serves & p) -> assert(serves == p) }
  :: atomic { serves = serves & ~p; sure = sure & ~p }
  /* It asks to be let in only after it has read that it is out. */
  :: atomic {
#ifndef BREAK_ADMITS_ANY_LEVEL
       levelOf(p) >= level &&
#endif
       holder != p ->
#ifndef BREAK_READMITTED_WITHOUT_KNOWING
       sure = sure & ~p;
#endif
       contested = holder != FREE; change(p)
     }
  od
}

proctype Controller() {
  do
  :: atomic { contested && !waited -> serves = 0; sure = 0; waited = true }
  :: atomic { contested && waited -> contested = false; holder = (holder == VACANT -> FREE : holder) }
  :: atomic {
       holder == 1 || holder == 2 ->
#ifdef BREAK_DROPPED_NAME_IS_FREE
       contested = false; change(FREE)
#else
       contested = true; change(VACANT)
#endif
     }
  :: atomic {
#ifndef BREAK_RAISES_OVER_AN_OLDER_NODE
       holder != 2 &&
#endif
       level == 1 -> level = 2
     }
  :: atomic {
       waited = false;
#ifdef BREAK_SUCCESSOR_FORGETS_THE_CONTEST
       contested = false
#endif
     }
  od
}

init { atomic { run Process(1); run Process(2); run Controller() } }
