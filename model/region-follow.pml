/*
 * One shard that a second region follows through the leader's bucket, until it is promoted by force (P2 to P5 there).
 * journal/second-region.md describes it. region-promote.pml has the fence and the way back.
 *
 * The leader fails over once, and so does the follower's primary, which is called the importer. Each atomic block has
 * at most one request to a store, so a cut link is one of the interleavings. The leader deletes an old checkpoint at
 * any moment, which is all that an expired pin allows. A set of writes is a bit mask. Each BREAK_ flag removes one rule.
 */
#define FREE     0
#define SEAL     255
#define PROMOTED 7            /* the follower's first checkpoint of its own. The leader's are numbered from 1 */

/* A record is its sequence number and its write. The first writer makes the writes 1 and 2, and its successor 4. */
#define record(seqNo, write) ((seqNo) * 8 + (write))
#define count(ops)           (((ops) & 1) + ((ops) >> 1 & 1) + ((ops) >> 2 & 1))
#define bit(n)               (1 << (n))

/* The leader's bucket. A checkpoint stands for its files. */
typedef Head { bool sealed; byte checkpoint; byte logStart }
Head head[2];
byte owner;                   /* which writer */
byte log[3], successorSlot;
byte leaderFiles, opsOf[5], uploads;

/* The follower's bucket. */
byte imported, importerTerm;
byte followerFiles, copiedLog[2], copiedSuccessorSlot;      /* the copied records are the checkpoint's tail */

/* What an outside observer knows. */
byte published, latest, replayed, promotedOps;
bool failedOver;

inline upload(ops) {
  uploads++; mine = uploads; opsOf[mine] = ops; leaderFiles = leaderFiles | bit(mine)
}

inline publish(w) {
  head[w].checkpoint = mine; published = published | bit(mine);
  if
  :: imported != PROMOTED -> latest = mine
  :: else
  fi
}

/* The follower took over a prefix of the leader's history: no gap, and no write that the leader's failover dropped. */
#define is_prefix \
  (((promotedOps & 3) != 2) && (!failedOver || (promotedOps & 3 & ~replayed) == 0) && \
   (!(promotedOps & 4) || (promotedOps & 3) == replayed))

proctype FirstWriter() {
  byte ops, mine, covered, confirmed;
  do
  :: atomic { ops < 3 -> ops = ops * 2 + 1 }
  :: atomic { ops & 1 && log[0] == FREE && confirmed == 0 -> log[0] = record(1, 1) }
  :: atomic { ops & 2 && log[1] == FREE && confirmed < 2 -> log[1] = record(2, 2) }
  :: atomic { confirmed < 2 && log[confirmed] != FREE && log[confirmed] != SEAL -> confirmed++ }
  :: atomic { ops != covered && mine == 0 -> covered = ops; upload(ops) }
  :: atomic {
       mine != 0 && !head[0].sealed -> publish(0); mine = 0;
       head[0].logStart = (confirmed < count(covered) -> confirmed : count(covered))
     }
  :: atomic { head[0].logStart > 0 && log[0] != FREE -> log[0] = FREE }
  od
}

proctype Successor() {
  byte ops, n, mine;
  atomic { head[0].sealed = true; ops = opsOf[head[0].checkpoint]; n = head[0].logStart }
  do
  :: atomic { log[n] == FREE -> log[n] = SEAL; break }
  :: atomic { log[n] != FREE -> ops = ops | (log[n] & 7); n++ }
  od;
  atomic { owner = 1; n = 0; replayed = ops; failedOver = true; assert(is_prefix); upload(ops) }
  atomic { publish(1) }
  successorSlot = record(count(ops) + 1, 4)
}

proctype LeaderCleanup() {
  do
  :: atomic { leaderFiles & bit(1) && published >= bit(2) -> leaderFiles = leaderFiles & ~bit(1) }
  od
}

/* A slot that is missing is the log's end or has been trimmed, and only the head says which. */
proctype LogCopier() {
  byte n;
  do
  :: atomic { n < 2 && log[n] != FREE && log[n] != SEAL -> copiedLog[n] = log[n]; n++ }
  :: atomic { n < head[0].logStart -> n = head[0].logStart }
#ifdef BREAK_SLOTS_COPIED_OUT_OF_ORDER
  :: atomic { n == 0 && log[1] != FREE && log[1] != SEAL -> copiedLog[1] = log[1] }
  :: atomic { n == 0 && uploads > 0 -> n = 1 }
#endif
  :: atomic { successorSlot != FREE && copiedSuccessorSlot == FREE -> copiedSuccessorSlot = successorSlot }
  od
}

#ifdef BREAK_REPLAY_OVER_A_GAP
#define is_next(r) ((r) / 8 > count(promotedOps))
#else
#define is_next(r) ((r) / 8 == count(promotedOps) + 1)
#endif

inline replay(r) {
  if
  :: is_next(r) -> promotedOps = promotedOps | (r & 7)
  :: else
  fi
}

#ifdef BREAK_IMPORTER_NOT_SEALED
#define may_publish true
#else
#define may_publish (importerTerm == term)
#endif

#ifdef BREAK_ANY_CHECKPOINT_IS_NEWER
#define is_newer(checkpoint) (checkpoint != has)
#else
#define is_newer(checkpoint) (checkpoint > has)
#endif

proctype Importer(byte term) {
  byte has, found, followed;      /* it may go on reading the head of a writer that has been replaced */
  atomic { importerTerm == term - 1 && imported != PROMOTED -> importerTerm = term; has = imported }
  do
  :: atomic { followed != owner -> followed = owner }
  :: if
     :: atomic { head[followed].checkpoint != 0 && is_newer(head[followed].checkpoint) -> found = head[followed].checkpoint }
#ifdef BREAK_PACK_APPLIED_BEFORE_ITS_HEAD
     :: atomic { uploads > has -> found = uploads }
#endif
     fi;
     if
     :: atomic { leaderFiles & bit(found) -> followerFiles = followerFiles | bit(found) }
#ifdef BREAK_MISSING_FILE_IS_SKIPPED
     :: atomic { !(leaderFiles & bit(found)) }
#else
     :: atomic { !(leaderFiles & bit(found)) -> found = 0; goto next }
#endif
     fi;
     atomic {
       may_publish;
       assert(published & bit(found));         /* one of the leader's checkpoints, and no deposed primary's */
       assert(followerFiles & bit(found));     /* whole in the follower's own bucket */
       assert(found >= imported);              /* never backward */
       imported = found; has = found; found = 0
     }
next: skip
  :: atomic {
       importerTerm == term; promotedOps = opsOf[has];
       replay(copiedLog[0]); replay(copiedLog[1]); replay(copiedSuccessorSlot);
       assert(is_prefix);
       imported = PROMOTED; latest = PROMOTED; break
     }
  od
}

/*
 * The reads behind one answer, which were all sent in the 10 s before it. An importer makes those of the leader's bucket,
 * and tells the replica what it found. That needs no look at its own term.
 */
proctype Replica() {
  byte due, serving, followed, found;
  serving = imported;
  due = latest;
#ifndef BREAK_NO_PROOF_FROM_OWN_BUCKET
  serving = imported;
#endif
#ifndef BREAK_NO_PROOF_FROM_LEADERS_BUCKET
  if
  :: serving == PROMOTED
  :: else ->
     if
     :: followed = owner
     :: skip
     fi;
     if
     :: atomic { !head[followed].sealed && head[followed].checkpoint != 0 -> found = head[followed].checkpoint }
     :: atomic { head[followed].sealed -> found = head[followed].checkpoint }
#ifndef BREAK_SEALED_HEAD_PROVES
        owner == followed
#endif
     fi;
     serving >= found
  fi;
#endif
  assert(serving >= due)
}

/* The three parts of the follower do not affect each other, and all together they have over 33 million states. */
init {
  atomic {
    run FirstWriter(); run Successor(); run Importer(1);
    if
    :: run LeaderCleanup(); run Importer(2)
    :: run LogCopier()
    :: run Replica()
    fi
  }
}
