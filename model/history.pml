/*
 * A shard's history has every acknowledged record, through takeovers and a retention that is switched off and on, and
 * no cleanup takes a log slot or a chapter that it needs. It follows HistoryKeeper, HistoryManifest, Publisher and Janitor.
 *
 * Each term has a writer of its own and acknowledges at most one record, so one bit stands for a term's record, for
 * its slot and for its chapter. A deposed term goes on for as long as it likes. Each BREAK_ flag removes one rule.
 */
#define of(t) (1 << (t))
#define includes(a, b) (((a) & (b)) == (b))

/* The bucket. `owner` has sealed all terms before it, and `base` is the last that has published. */
byte owner, base, slots, chapters, acknowledged;

/* A chapter's key has the term that stored it. These are the chapters that a term after that one stored. */
byte storedAfter[4];

/* From the heads: the terms that list their slot as not archived, and the last that is settled. */
byte listed, settled;

/*
 * The history record. It answers for the records outside `before`: each is in `archived`, in `unread`, or of its `term`.
 * `revision` is its ETag.
 */
byte revision, term, follows, before, archived, unread;
bool kept;

/* A history that the next term would go on with, and so one that a rewind can be given. */
#define trusted (kept && (base == term || base == follows))

inline check() {
  assert(!trusted || includes(before | (archived & chapters) | ((unread | of(term)) & slots), acknowledged))
}

#ifdef BREAK_HISTORY_WRITTEN_WITHOUT_CONDITION
#define mine true
#else
#define mine (revision == seen)
#endif

proctype Term(byte me) {
  byte seen, fresh, myArchived, myUnread, myBefore;
  bool keeping;

  d_step { owner == me - 1 -> owner = me }
  if
  :: skip    /* no retention */
  :: d_step {
       term < me && (owner == me || base < me) ->
       if
#ifdef BREAK_MISSED_TERM_IGNORED
       :: kept ->
#else
       :: trusted ->
#endif
          unread = unread | (base == term -> acknowledged & of(term) & ~archived & ~before : 0)
       :: else -> before = acknowledged; archived = 0; unread = 0
       fi;
       kept = true; term = me; follows = base; revision++;
       keeping = true; seen = revision; myArchived = archived; myUnread = unread; myBefore = before; check()
     }
  fi;
  d_step { owner == me -> base = me; check() }

  do
  :: d_step {
       owner == me && !(acknowledged & of(me)) ->
       slots = slots | of(me); acknowledged = acknowledged | of(me);
#ifndef BREAK_HEAD_LISTS_NOTHING
       listed = listed | (keeping -> of(me) : 0);
#endif
       check()
     }
  :: /* The retention is set. The history starts at a checkpoint that has all so far. */
     d_step {
       !keeping && seen == 0 && term < me ->
       myBefore = acknowledged & (of(me + 1) - 1);
       kept = true; term = me; follows = me; before = myBefore; archived = 0; unread = 0; revision++;
       keeping = true; seen = revision; check()
     }
  :: /* It is taken away. */
     d_step {
       keeping && mine ->
#ifndef BREAK_STOPS_BEFORE_CLEARING
       kept = false; revision++;
#endif
       keeping = false; myArchived = 0; myUnread = 0
     }
  :: /* Its own record and those of earlier terms go into chapters, and then the history names those. */
     d_step {
       keeping && mine && ((myUnread | (acknowledged & of(me))) & slots & ~myArchived & ~myBefore) ->
       fresh = (myUnread | (acknowledged & of(me))) & slots & ~myArchived;
       storedAfter[1] = storedAfter[1] | (me > 1 -> fresh : 0);
       storedAfter[2] = storedAfter[2] | (me > 2 -> fresh : 0);
       chapters = chapters | fresh; myArchived = myArchived | fresh; myUnread = 0; fresh = 0;
       term = me; archived = myArchived; unread = 0; before = myBefore; revision++; seen = revision; check()
     }
  :: /* The oldest chapters expire. */
     d_step {
       keeping && myArchived && !myUnread ->
       if
       :: mine -> myBefore = myBefore | myArchived; myArchived = 0; before = myBefore; archived = 0; revision++; seen = revision
       :: else ->
#ifdef BREAK_EXPIRED_BEFORE_STORED
          myArchived = 0;
#endif
          skip
       fi
     }
  :: /* A head. */
     d_step {
       owner == me ->
       listed = (!keeping || ((myArchived | myBefore) & of(me)) -> listed & ~of(me) : listed);
#ifdef BREAK_SETTLED_WITH_UNREAD_LOG
       settled = me
#else
       settled = (myUnread == 0 -> me : settled)
#endif
     }
  :: /* Its writer's cleanup, which leaves what is of later terms. */
     d_step {
       slots = slots & (listed | ~of(me));
       chapters = chapters & (myArchived | storedAfter[me]);
       check()
     }
  od
}

active proctype Janitor() {
  do
  :: d_step { slots = slots & ~(of(settled) - 1); check() }
  od
}

init {
  atomic { run Term(1); run Term(2); run Term(3) }
}
