/*
 * One of the roll's keys loses its vote amid two rounds, and is rebuilt from the others. It follows RollKey.
 * roll.pml has the rest of the register. Here each round proposes one value, and two that win must agree.
 *
 * A node that a key refuses stops there. Each BREAK_ flag removes one rule.
 */
#define KEYS  3
#define FENCE 3    /* beyond every ballot from before the loss */

typedef Vote { byte promised; byte ballot; byte value }

Vote keys[KEYS];
bool lost;         /* key 0 has no say meanwhile */
byte chosen;

inline first() { if :: !lost -> k = 0 :: k = 1 :: k = 2 fi }
inline second() { if :: k != 0 && !lost -> k = 0 :: k != 1 -> k = 1 :: k != 2 -> k = 2 fi }

inline learn() {
  if
  :: keys[k].ballot > newest -> newest = keys[k].ballot; value = keys[k].value
  :: else
  fi
}

inline promise() { if :: keys[k].promised < mine -> keys[k].promised = mine; learn() :: else -> goto refused fi }

inline take() {
  if
  :: keys[k].promised <= mine -> keys[k].promised = mine; keys[k].ballot = mine; keys[k].value = value
  :: else -> goto refused
  fi
}

proctype Round(byte mine) {
  byte k, newest, value = mine;
  atomic { first(); promise() }
  atomic { second(); promise() }
  atomic { first(); take() }
  atomic { second(); take(); assert(chosen == 0 || chosen == value); chosen = value }
refused:
  skip
}

inline consult(other) {
  k = other;
#ifndef BREAK_NO_FENCE
  keys[k].promised = (keys[k].promised > FENCE -> keys[k].promised : FENCE);
#endif
  highest = (keys[k].promised > highest -> keys[k].promised : highest);
  learn()
}

init {
  byte k, highest, newest, value;
  atomic { run Round(1); run Round(2) }
  lost = true;
  atomic { consult(1) }
  atomic { consult(2) }
  atomic { keys[0].promised = highest; keys[0].ballot = newest; keys[0].value = value; lost = false }
  run Round(FENCE + 1)
}
