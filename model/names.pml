/*
 * What the roll's entries promise. It follows Entries and Leases.
 *
 * Names: refreshes wait for a node by its name, and a writer may ask any process that has had it. So one may confirm a refresh only
 * if no other with its name can serve without that write. A process serves for a while after it last read that the roll has it,
 * uncontested, and only on a proof from after the contest. Levels: no member lacks the roll's feature level.
 *
 * Two processes share a name, and only the first has the newer level. The controller may change at any time, and then knows only
 * the roll. A wait ends all that was granted before it began. Each BREAK_ flag removes one rule.
 */
#define FREE   0
#define VACANT 3

byte holder = FREE, level = 1;  /* The roll. */
bool contested;

byte serves, sure;  /* A bit for each process. */
byte proven, lacks; /* Its copy has a proof; it lacks a write that was confirmed. */
byte wasOut;        /* Its last word was that it is out, or contested. */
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
       holder == p -> assert(levelOf(p) >= level);
       if
       :: contested ->
          wasOut = wasOut | p;
#ifdef BREAK_SERVES_WHILE_CONTESTED
          serves = serves | p;
#endif
#ifdef BREAK_CONFIRMS_WHILE_CONTESTED
          sure = sure | p
#else
          sure = sure & ~p
#endif
       :: else ->
#ifndef BREAK_KEEPS_A_PROOF_FROM_THE_CONTEST
          proven = proven & (serves | ~wasOut | ~p);
#endif
          serves = serves | p; sure = sure | p; wasOut = wasOut & ~p
       fi
     }
  :: atomic { proven = proven | p; lacks = lacks & ~p }
  /* The other process hears nothing of the write that this one confirms. */
  :: atomic { sure & p -> lacks = 3 - p }
  :: assert(!(serves & proven & lacks & p))
  :: atomic { serves = serves & ~p; sure = sure & ~p }
  /* It asks to be let in only after it has read that it is out. */
  :: atomic {
#ifndef BREAK_ADMITS_ANY_LEVEL
       levelOf(p) >= level &&
#endif
       holder != p ->
#ifndef BREAK_READMITTED_WITHOUT_KNOWING
       sure = sure & ~p; wasOut = wasOut | p;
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
