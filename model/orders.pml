/*
 * Drains and moves as compare-and-set. It follows OrderService. Two orders for one subject are given in turn: the second only once
 * the first has been answered, or its client has left. If the second is acknowledged, it must stand in the roll for good.
 *
 * Any message may be held up for any time, and the controller may change. Each BREAK_ flag removes one rule.
 */
byte rollEpoch = 1, rollOrder;     /* The roll. */
byte order[3], last[3], version[3]; /* By epoch: its controller's order, the version that took that, and its layout's version. */
bool awaited[3], acknowledged;

proctype Sender(byte o) {
  byte epoch, base, tries;
  do
  :: tries < 2 ->
     /* A deposed controller may still answer. */
     atomic { tries++; if :: epoch = 1 :: epoch = rollEpoch fi; base = version[epoch] }
#ifndef BREAK_CLIENT_NOT_ASKED_AFTER_THE_READ
     awaited[o];
#endif
     atomic {
#ifdef BREAK_BASE_OF_ANOTHER_EPOCH
       epoch = rollEpoch;
#endif
       if
#ifndef BREAK_NO_COMPARISON
       :: last[epoch] > base -> epoch = 0
#endif
       :: else -> version[epoch]++; last[epoch] = version[epoch]; order[epoch] = o
       fi;
       base = 0
     }
     if
     :: atomic {
          epoch != 0 ->
#ifndef BREAK_ACKNOWLEDGED_BEFORE_IT_IS_STORED
          rollEpoch == epoch; rollOrder = order[epoch];
#endif
          acknowledged = acknowledged || o == 2; awaited[o] = false; break
        }
     :: skip
     fi
  od
}

proctype Keeper() {
  do
  :: atomic { rollOrder = order[rollEpoch] }
  :: atomic { acknowledged -> assert(rollOrder == 2) }
  :: atomic {
       rollEpoch == 1 -> rollEpoch = 2;
#ifdef BREAK_ORDERS_FROM_A_NODES_LAYOUT
       if :: order[2] = 0 :: order[2] = order[1] fi
#else
       order[2] = rollOrder
#endif
     }
  od
}

init {
  atomic { awaited[1] = true; run Sender(1); run Keeper() }
  atomic { awaited[1] = false; awaited[2] = true; run Sender(2) }
}
