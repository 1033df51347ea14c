/*
 * The roll's keys do not exist at first, any of them may be created late, and one may be lost at any time. A node that has just
 * started must tell a lost key from one that never existed. It follows RollKey. roll.pml has the rest of the register, and
 * roll-repair.pml has the steps of a repair, which here is one step.
 *
 * A key is created without a vote, under a random number. It votes only once its mark holds that number. Each round
 * proposes one value, and two that win must agree. Any round may miss any key. Each BREAK_ flag removes one rule.
 */
#define KEYS  3
#define FENCE 3    /* beyond every ballot from before the loss */

typedef Key { bool exists; byte creator; byte promised; byte bidder; byte ballot; byte value }

Key keys[KEYS];
byte mark;    /* the number under which the first key was first created */
byte chosen;
bool unmarked;

inline first() { if :: k = 0 :: k = 1 :: k = 2 fi }
inline second() { if :: k = (k + 1) % KEYS :: k = (k + 2) % KEYS fi }

inline consult(other) {
  if
  :: keys[other].exists && keys[other].creator == 0 ->
     keys[other].promised = (keys[other].promised > FENCE -> keys[other].promised : FENCE);
     keys[k].promised = (keys[other].promised > keys[k].promised -> keys[other].promised : keys[k].promised);
     if
     :: keys[other].ballot > keys[k].ballot -> keys[k].ballot = keys[other].ballot; keys[k].value = keys[other].value
     :: else
     fi
  :: else
  fi
}

/* Its write is conditional, so it does nothing to a key that has been rebuilt or has voted meanwhile. */
inline rebuild() {
  if
  :: !keys[k].exists || keys[k].creator != 0 ->
     keys[k].exists = true; keys[k].creator = 0; consult((k + 1) % KEYS); consult((k + 2) % KEYS)
  :: else
  fi
}

/* Makes the first key ready to vote. It may be created, used and lost between any two of these steps. */
inline open() {
  atomic {
    if
    :: keys[k].exists -> number = keys[k].creator
#ifdef BREAK_MISSING_KEY_NEVER_EXISTED
    :: else -> keys[k].exists = true
#else
    :: !keys[k].exists && mark != 0 -> rebuild()
    :: else -> creates = true
#endif
    fi
  }
  atomic {
    if
    :: creates && !keys[k].exists -> keys[k].exists = true; keys[k].creator = mine
    :: else
    fi;
    number = (creates -> keys[k].creator : number); creates = false
  }
#ifndef BREAK_VOTES_BEFORE_THE_MARK
  atomic {
    if
    :: number != 0 && mark == 0 -> mark = number
#ifndef BREAK_LATE_CREATION_PASSES_FOR_THE_FIRST
    :: number != 0 && mark != 0 && mark != number -> rebuild(); number = 0
#endif
    :: else
    fi
  }
#endif
}

/* The keys are alike, so only the first is ever lost. The others are created with their first vote. */
inline prepare() { if :: k == 0 -> open() :: atomic { k != 0 -> keys[k].exists = true } fi }

/* A vote is a conditional write too. */
#define unchanged (keys[k].exists && (keys[k].creator == 0 || keys[k].creator == number))

inline promise() {
  prepare();
  atomic {
    unchanged && keys[k].promised < mine ->
    keys[k].creator = 0; number = 0; keys[k].promised = mine; keys[k].bidder = mine;
    if :: keys[k].ballot > newest -> newest = keys[k].ballot; value = keys[k].value :: else fi
  }
}

inline take() {
  prepare();
  atomic {
    unchanged && keys[k].promised <= mine ->
    keys[k].creator = 0; number = 0; keys[k].promised = mine; keys[k].ballot = mine; keys[k].value = value
  }
}

#define promises(n) (keys[n].bidder == mine)
#define has_taken(n) (keys[n].ballot == mine)
#define count(holds) (holds(0) + holds(1) + holds(2))

/* A round that a key refuses stops there. Each step ends by reading the keys again, as a slow one does. */
proctype Round(byte mine) {
  byte k, number, newest, value = mine;
  bool creates;
  atomic { first() }
  promise();
  atomic { second() }
  promise();
  atomic { count(promises) >= 2 -> newest = 0; first() }
  take();
  atomic { second() }
  take();
  atomic { count(has_taken) >= 2 -> assert(chosen == 0 || chosen == value); chosen = value; k = 0; value = 0 }
}

/* An older release may have created the first key, with no mark. A node that starts gives it one that no creator has. */
init {
  if
  :: skip
  :: atomic { keys[0].exists = true; unmarked = true }
  fi;
  atomic { run Round(1); run Round(FENCE + 1) }
#ifndef BREAK_OLD_KEY_GETS_NO_MARK
  atomic { if :: unmarked && mark == 0 -> mark = 255 :: else fi }
#endif
  atomic {
    keys[0].exists ->
    keys[0].exists = false; keys[0].creator = 0; keys[0].promised = 0; keys[0].bidder = 0; keys[0].ballot = 0; keys[0].value = 0
  }
}
