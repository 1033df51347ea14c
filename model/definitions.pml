/*
 * Which of an index's definitions cleanup may delete, while nodes race to change it and a log names older ones.
 * It follows BucketCatalog, DefinitionObjects, DefinitionCleanup, and PrimaryShard's ledger.
 *
 * One index has one shard. Each upload has a key of its own, and a set of keys is a bit mask. The janitor's requests
 * may be as late as it likes, and there is no grace period. Each BREAK_ flag removes one rule.
 */
#define UPLOADS 4

#define key(n) (1 << (n))

byte bucket = 1, uploads = 1;
byte versionOf[UPLOADS];

/* The catalog: the upload that it names, its fence, and its ETag. */
byte named, fence, etag;

/* The keys that unpublished records name, the ledger's version, and that of the latest checkpoint. */
byte inLog, ledger, published;

proctype Changer() {
  byte seenTag, seenFence, version, mine, mineFence;
  do
  :: atomic { etag < 3 -> seenTag = etag; seenFence = fence; version = versionOf[named] + 1 }
     atomic {
       if
#ifdef BREAK_UPLOAD_REUSED_PAST_FENCE
       :: mine != 0 && versionOf[mine] == version
#else
       :: mine != 0 && versionOf[mine] == version && mineFence == seenFence
#endif
       :: else ->
          uploads < UPLOADS;
          mine = uploads; uploads++; versionOf[mine] = version; mineFence = seenFence; bucket = bucket | key(mine)
       fi
     }
     d_step {
       if
       :: etag == seenTag -> named = mine; etag++; assert(bucket & key(mine)); mine = 0
       :: else
       fi;
       seenTag = 0; seenFence = 0; version = 0
     }
  od
}

/* Its node's catalog may be behind. A successor starts from the checkpoint's version, with any catalog that it has. */
proctype Primary() {
  byte known;
  do
  :: d_step { known = named; ledger = versionOf[known] }
#ifdef BREAK_RECORD_OLDER_THAN_LEDGER
  :: d_step { inLog = inLog | key(known); assert(bucket & key(known)) }
#else
  :: d_step { versionOf[known] >= ledger -> inLog = inLog | key(known); assert(bucket & key(known)) }
#endif
  :: d_step { published = ledger; inLog = 0 }
  :: d_step { known = 0 }
  od
}

proctype Janitor() {
  byte listed, current, floor, garbage, n;
  do
  :: listed = bucket;
#ifndef BREAK_FENCE_NOT_RAISED
     d_step { fence < 2 -> fence++; etag++ }
#endif
     current = named;
#ifdef BREAK_LOG_IGNORED
     floor = versionOf[current];
#else
     floor = published;
#endif
     d_step {
       for (n : 0 .. UPLOADS - 1) {
         if
         :: (listed & key(n)) && n != current && (versionOf[n] >= versionOf[current] || versionOf[n] < floor) ->
            garbage = garbage | key(n)
         :: else
         fi
       }
       assert(((key(named) | inLog) & garbage) == 0);
       bucket = bucket & ~garbage; listed = 0; current = 0; floor = 0; garbage = 0; n = 0
     }
  od
}

init {
  atomic { run Changer(); run Changer(); run Primary(); run Janitor() }
}
