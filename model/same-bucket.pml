/*
 * Two processes talk only if they use one bucket. It follows SameBucket. Bucket 1 is a copy of bucket 0 that is taken
 * at any time, key by key and again and again, as a mirror does. A node may restart on either, under its old name.
 *
 * Any step of a greeting may be its last. Each BREAK_ flag removes one rule.
 */
#define NODES 3

typedef Process { bit bucket; byte nonce; byte passes }

Process node[NODES];
byte posted[2];    /* The nonces in each bucket, a bit for each. */
byte nonces = 8;   /* The next unused one. */
byte passes = 1;

inline post(n) { posted[node[n].bucket] = posted[node[n].bucket] | node[n].nonce }
#define finds(n, theirs) (posted[node[n].bucket] & (theirs))

/* A connection is to one process. */
#define connected (node[from].nonce == ours && node[to].nonce == theirs && node[from].bucket == here && node[to].bucket == there)

proctype Greeting(byte from, to) {
  byte ours, theirs, shown;
  bit here, there;
  atomic {
    ours = node[from].nonce; theirs = node[to].nonce; here = node[from].bucket; there = node[to].bucket;
    shown = node[from].passes
  }
  if
  :: atomic { connected && (shown & node[to].passes) -> skip }
  :: atomic { connected && !(shown & node[to].passes) -> post(from) }
     atomic { connected; post(to) }
     atomic {
#ifndef BREAK_CALLED_NODE_DOES_NOT_LOOK
       finds(to, ours) &&
#endif
       connected;
#ifdef BREAK_PASS_TAKEN_AFTER_ONE_LOOK
       node[to].passes = node[to].passes | shown
#endif
     }
     atomic {
#ifndef BREAK_CALLER_DOES_NOT_LOOK
       finds(from, theirs) &&
#endif
       connected;
       if
       :: node[from].passes == 0 -> node[from].passes = passes; passes = passes * 2
       :: else
       fi;
       shown = node[from].passes
     }
  fi;
  atomic { connected; assert(here == there); node[to].passes = node[to].passes | shown; shown = node[to].passes }
  atomic { connected; node[from].passes = node[from].passes | shown }
}

proctype Mirror() {
  byte key;
  do
  :: atomic {
       if :: key = 1 :: key = 2 :: key = 4 :: key = 8 fi;
       posted[1] = posted[1] | (posted[0] & key); key = 0
     }
  od
}

proctype Move() {
  byte n;
  atomic {
    if :: n = 0 :: n = 1 fi;
    node[n].bucket = 1 - node[n].bucket;
#ifndef BREAK_NONCE_OUTLIVES_PROCESS
    node[n].nonce = nonces;
#endif
#ifndef BREAK_PASS_OUTLIVES_PROCESS
    node[n].passes = 0
#endif
  }
}

init {
  atomic {
    node[0].nonce = 1; node[1].nonce = 2; node[2].nonce = 4;
    if :: node[0].bucket = 0 :: node[0].bucket = 1 fi;
    if :: node[1].bucket = 0 :: node[1].bucket = 1 fi;
    if :: node[2].bucket = 0 :: node[2].bucket = 1 fi;
    run Greeting(0, 1); run Greeting(0, 2); run Greeting(2, 0);
    run Mirror(); run Move()
  }
}
