/*
 * How a copy bounds the age of the acknowledged writes that it lacks, also while nothing is published (P3).
 * It follows UnseenWrites, LogWatch, LogScan, LeadersLog, AcknowledgedWrites, HeldWrites and WriterLog.acknowledge.
 * copies.pml has the proofs of checkpoints.
 *
 * Time has one step, at any point of a run, so a moment is early or late. A copy that claims to be current as of a late
 * moment must have each write that was acknowledged early. The refresh interval only shifts both, and is left out.
 * A write's position is its slot's number plus one, and a checkpoint's is that of the last slot that it covers.
 * Each BREAK_ flag removes one rule.
 */
#define SLOTS   2
#define FREE    0
#define OURS    1    /* it has a record of the copy's shard */
#define OTHERS  2
#define SEAL    3
#define OPEN    9
#define FIRST_OF_SUCCESSOR 10    /* its first checkpoint, which has the whole log */
#define WRITE_OF_SUCCESSOR 11

#define max(a, b) ((a) > (b) -> (a) : (b))

bool late;

/* The bucket. */
byte slot[SLOTS + 1], checkpoint, logStart, logEnd = OPEN;
bool headSealed;

/* The writer. */
byte stored, confirmed, released, acknowledged;    /* the slots from released up to confirmed are held */

/* The copy. Each write that was acknowledged before knownAsOf is in a slot below nextSlot. */
byte applied, nextSlot, needed;    /* needed: the last position that may have been acknowledged early */
bool knownAsOf, proofLate;
byte freeLate = OPEN;    /* a slot that was still free at a late moment */

/* What an outside observer knows. */
byte owed, lastOwnRecord, ownRecords;    /* a bit for each position */

#define learn(position, ackedLate) needed = ((ackedLate) -> needed : max(needed, position))

active proctype Time() { late = true }

active proctype Writer() {
  do
  :: atomic {
       stored < SLOTS && slot[stored] == FREE;
       if
       :: slot[stored] = OURS; lastOwnRecord = stored + 1; ownRecords = ownRecords | (1 << lastOwnRecord)
       :: slot[stored] = OTHERS
       fi;
       stored++
     }
  :: atomic { confirmed < stored -> confirmed++ }
  :: atomic {    /* at any time, even once it is deposed, or cleanup has deleted the slot */
       released < confirmed; released++;
       if
       :: ownRecords & (1 << released) -> acknowledged = released; owed = (late -> owed : max(owed, released))
       :: else
       fi
     }
  :: atomic { !headSealed && checkpoint < stored -> checkpoint++ }
  :: atomic { !headSealed && logStart < checkpoint && logStart < confirmed -> logStart++ }
  :: atomic { logStart > 0 && slot[0] != FREE -> slot[0] = FREE }
  :: atomic { logStart > 1 && slot[1] != FREE -> slot[1] = FREE }
  od
}

active proctype Successor() {
  headSealed = true;
  atomic { slot[stored] = SEAL; logEnd = stored }
  checkpoint = FIRST_OF_SUCCESSOR;
  owed = (late -> owed : WRITE_OF_SUCCESSOR);
  checkpoint = WRITE_OF_SUCCESSOR
}

active proctype Watch() {
  bool askedAt, ackedLate, afar;
  byte published, last, slots, n;
  if :: afar = true :: skip fi;
  do
  /* The copy asks the writer, which may have been deposed, and whose answer may be late or never come. */
  :: atomic { !afar -> askedAt = late }
     atomic {
       checkpoint < FIRST_OF_SUCCESSOR;
       published = checkpoint; last = acknowledged; ackedLate = owed <= checkpoint;
#ifdef BREAK_STORED_SLOTS_SKIPPED
       slots = stored
#elif defined(BREAK_HELD_SLOTS_SKIPPED)
       slots = confirmed
#else
       slots = released
#endif
     }
     atomic {
#ifdef BREAK_DATED_FROM_ANSWER
       askedAt = late;
#endif
#ifndef BREAK_PUBLISHED_WRITES_FORGOTTEN
       learn(published, knownAsOf);
#endif
       learn((last > published -> last : 0), knownAsOf || ackedLate);
       nextSlot = max(nextSlot, slots); knownAsOf = knownAsOf || askedAt;
       askedAt = false; ackedLate = false; published = 0; last = 0; slots = 0
     }
  /* Or it reads the log up to its first free slot, and then the head, since cleanup frees slots too. */
  :: atomic { n = nextSlot; askedAt = late }
     do
     :: atomic { slot[n] == OURS -> learn(n + 1, knownAsOf); n++ }
#ifdef BREAK_OTHER_SHARDS_COUNT
     :: atomic { slot[n] == OTHERS -> learn(n + 1, knownAsOf); n++ }
#else
     :: atomic { slot[n] == OTHERS -> n++ }
#endif
     :: slot[n] == FREE || slot[n] == SEAL -> break
     od;
     atomic {
       if
#ifndef BREAK_TRIMMED_SLOT_IS_THE_END
       :: logStart > n
#endif
       :: else -> nextSlot = max(nextSlot, n); knownAsOf = knownAsOf || askedAt
       fi;
       n = 0; askedAt = false
     }
  /* Or, in another region, it only finds some later slot free, and then reads the head. An early look would show nothing. */
  :: atomic { afar && late && freeLate == OPEN -> select(n : 0 .. SLOTS); askedAt = slot[n] == FREE; n = (askedAt -> n : 0) }
     atomic {
       if
#ifndef BREAK_TRIMMED_SLOT_IS_FREE
       :: logStart > n
#endif
       :: else -> freeLate = (askedAt -> n : freeLate)
       fi;
       n = 0; askedAt = false
     }
  od
}

active proctype Copy() {
  do
  :: atomic { applied < checkpoint -> applied = checkpoint }
  :: atomic { late && applied == checkpoint -> proofLate = true }
  :: atomic {    /* a head, read or hinted, lets it skip the slots that its checkpoint covers */
       nextSlot < logStart && checkpoint < FIRST_OF_SUCCESSOR;
#ifndef BREAK_SKIPPED_SLOTS_FORGOTTEN
       learn(checkpoint, knownAsOf);
#endif
       nextSlot = logStart
     }
#ifdef BREAK_FREE_SLOT_COUNTS_AT_ONCE
  :: atomic { freeLate != OPEN -> knownAsOf = true; freeLate = OPEN }
#else
  :: atomic { nextSlot >= freeLate -> knownAsOf = true; freeLate = OPEN }
#endif
  :: atomic {    /* a search */
#ifndef BREAK_NO_PROOF_OF_CHECKPOINT
       proofLate;
#endif
#ifndef BREAK_PROOF_OF_CHECKPOINT_IS_ENOUGH
       (knownAsOf || nextSlot >= logEnd) && applied >= needed;
#endif
#ifndef BREAK_KNOWLEDGE_OUTLIVES_TERM
       applied < FIRST_OF_SUCCESSOR;
#endif
       assert(applied >= owed)
     }
  /* A shard with no record of its own is held back by nothing but a checkpoint that it can fetch. */
  :: assert(needed <= max(lastOwnRecord, checkpoint))
  od
}
