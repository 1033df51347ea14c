/*
 * One of the roll's keys loses its vote amid two rounds, and is rebuilt from the others. It follows RollKey.
 * roll.pml has the rest of the register. Here each round proposes one value, and all that win or are read must agree.
 *
 * A node that a key refuses stops there. Each BREAK_ flag removes one rule.
 */
#define KEYS  3
#define FENCE 3    /* beyond every ballot from before the loss */

typedef Vote { byte promised; byte bidder; byte ballot; byte value }

Vote keys[KEYS];
bool lost;         /* key 0 has no say meanwhile */
bool rereads;      /* the rounds read their keys again after each step; those of earlier releases rely on the fence */
byte chosen;

inline first() { if :: !lost -> k = 0 :: k = 1 :: k = 2 fi }
inline second() { if :: k != 0 && !lost -> k = 0 :: k != 1 -> k = 1 :: k != 2 -> k = 2 fi }

inline learn() {
  if
  :: keys[k].ballot > newest -> newest = keys[k].ballot; value = keys[k].value
  :: else
  fi
}

inline promise() { if :: keys[k].promised < mine -> keys[k].promised = mine; keys[k].bidder = mine; learn() :: else -> goto refused fi }

inline take() {
  if
  :: keys[k].promised <= mine -> keys[k].promised = mine; keys[k].ballot = mine; keys[k].value = value
  :: else -> goto refused
  fi
}

#define promises(n) (keys[n].bidder == mine)
#define has_taken(n) (keys[n].ballot == mine)
#define count(holds) ((!lost && holds(0)) + holds(1) + holds(2))

/* A step that is too quick for a repair to pass within it needs no such read. */
inline reread(ayes) {
#ifdef BREAK_NO_SECOND_READ
  skip
#else
  if
  :: rereads && ayes < 2 -> goto refused
  :: else
  fi
#endif
}

proctype Round(byte mine) {
  byte k, newest, value = mine;
  atomic { first(); promise() }
  atomic { second(); promise() }
  atomic { reread(count(promises)) }
  atomic { first(); take() }
  atomic { second(); take() }
  atomic { reread(count(has_taken)); assert(chosen == 0 || chosen == value); chosen = value }
refused:
  skip
}

/* A read counts a value that two keys show. One that is too quick for a repair to pass within it needs no second look. */
proctype Reader() {
  byte k, mine, value;
  atomic { first(); mine = keys[k].ballot; value = keys[k].value }
  atomic { second(); mine != 0 && has_taken(k) -> k = 0 }
  atomic {
#ifndef BREAK_SLOW_READ_IS_TRUSTED
    count(has_taken) >= 2;
#endif
    assert(chosen == 0 || chosen == value); chosen = value; mine = 0; value = 0
  }
}

inline consult(other) {
  k = other;
#ifndef BREAK_NO_FENCE
  if
  :: keys[k].promised = (keys[k].promised > FENCE -> keys[k].promised : FENCE)
  :: rereads    /* the key is slow to take it */
  fi;
#endif
  highest = (keys[k].promised > highest -> keys[k].promised : highest);
  learn()
}

init {
  byte k, highest, newest, value;
  if :: rereads = true :: true fi;
  atomic { run Round(1); if :: run Round(2) :: rereads -> run Reader() fi }
  lost = true;
  atomic { consult(1) }
  atomic { consult(2) }
  atomic { keys[0].promised = highest; keys[0].bidder = 0; keys[0].ballot = newest; keys[0].value = value; lost = false }
  run Round(FENCE + 1)
}
