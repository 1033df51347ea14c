/*
 * The roll's three keys as one register with compare-and-set. It follows StoredRoll and Round. Each change adds its
 * node's bit, so a roll spells out the changes that it descends from. All rolls that are read or won must lie on one
 * line of descent, and a read must have all that was read or won before it began.
 *
 * Any step may miss any key, and a node may stop for good anywhere. Each BREAK_ flag removes one rule.
 */
#define KEYS    3
#define BALLOTS 4

typedef Vote { byte promised; byte ballot; byte roll }

Vote keys[KEYS];
byte history;

inline observe() {
  assert((roll & before) == before);
  assert((roll & history) == roll || (roll & history) == history);
  history = history | roll
}

inline next() { k = (k + 1) % KEYS }

/* Two keys, in either order. */
inline first() { if :: k = 0 :: k = 1 :: k = 2 fi }
inline second() { if :: next() :: next(); next() fi }

inline learn() {
  if
  :: keys[k].ballot > newest -> newest = keys[k].ballot; roll = keys[k].roll
  :: else
  fi
}

inline promise() {
#ifdef BREAK_BALLOT_PROMISED_TWICE
  keys[k].promised <= mine;
#else
  keys[k].promised < mine;
#endif
  keys[k].promised = mine;
#ifndef BREAK_STARTS_FROM_ITS_READ
  learn()
#endif
}

inline take() {
#ifndef BREAK_PROMISE_NOT_KEPT
  keys[k].promised <= mine;
#endif
  keys[k].promised = mine; keys[k].ballot = mine; keys[k].roll = roll
}

/* A node that a key refuses stops there, which stands for a lost round. */
inline bid() {
  atomic { mine < BALLOTS; mine++; first(); promise() }
  atomic { second(); promise(); k = 0 }
}

inline offer() {
  atomic { first(); take() }
  atomic { second(); take(); k = 0; newest = mine; observe() }
}

proctype Node(byte change) {
  byte before, k, mine, newest, roll, found;
  bool agree;
  atomic { before = history; first(); mine = keys[k].promised; learn() }
  atomic {
    second();
    agree = keys[k].ballot == newest && keys[k].roll == roll;
    mine = (keys[k].promised > mine -> keys[k].promised : mine);
    learn(); k = 0
  }
  if
#ifdef BREAK_HALF_MADE_IS_READ
  :: atomic { !agree -> observe() }
#endif
  :: atomic { agree -> observe(); agree = false }
  :: !agree && mine == newest -> offer()
  :: !agree && mine != newest -> bid(); offer()
  fi;
  atomic { change != 0; found = roll; before = 0 }
  bid();
  atomic { roll = (roll == found -> roll | change : roll); found = 0; newest = 0 }
  offer()
}

/* The third key of a round, a write that lands late, and a reader that mends a key: each passes on what another key has. */
proctype Straggler() {
  byte k, from;
  do
  :: atomic {
       first(); from = k; second();
       if
       :: keys[k].promised < keys[from].promised -> keys[k].promised = keys[from].promised
       :: keys[k].promised <= keys[from].ballot ->
          keys[k].promised = keys[from].ballot; keys[k].ballot = keys[from].ballot; keys[k].roll = keys[from].roll
       :: else
       fi;
       k = 0; from = 0
     }
  od
}

init {
  atomic { run Node(1); run Node(2); run Node(0); run Straggler() }
}
