/*
 * Which packs and segment objects may be deleted, by a running writer, a deposed one and the janitor (P5).
 * It follows Retention, Checkpoints.garbage, WriterCleanup, TermExpiry and Janitor.
 *
 * One shard passes through three writers, one term each, by seal or by release. It has one file, and a manifest in
 * each pack. One listed copy loads checkpoints at its own pace. There is no grace period, so the reports alone must
 * protect it. Whatever may be deleted is deleted after each step, which is the worst case, since no key is used
 * twice. A set of objects is a bit mask. Each BREAK_ flag removes one rule.
 */
#define WRITERS     3
#define PACKS       2        /* of each writer but the last, which has one. Each may also store one segment object */
#define CHECKPOINTS 4

#define pack(w, n)  (1 << (3 * (w) + (n)))
#define segment(w)  (1 << (3 * (w) + PACKS))
#define packs_of(w) (pack(w, 0) | pack(w, 1))
#define ALL_PACKS   (packs_of(0) | packs_of(1) | packs_of(2))

#define includes(a, b) (((a) & (b)) == (b))

typedef Head { bool sealed; bool published; bool released; bool settled }

short bucket;
Head head[WRITERS];
byte owner;

/* The published checkpoints, numbered from 1 across terms, and where the latest has the file. */
short uses[CHECKPOINTS + 1], latestPlace;
byte latest;
byte copyAt = 1;

#ifdef BREAK_SETTLED_NOT_WAITED_FOR
#define is_over(w) (owner > (w) && head[owner].published)
#else
#define is_over(w) ((w) < 1 && head[1].settled || (w) < 2 && head[2].settled)
#endif

/* The objects of these checkpoints, into result. */
inline used_by(from, to, result) {
  result = 0;
  for (c : from .. to) { result = result | uses[c] }
  c = 0
}

/* A report may be late or missing, which only holds more. */
#ifdef BREAK_REPORTS_IGNORED
#define report last
#else
#define report copyAt
#endif

#ifdef BREAK_UNPUBLISHED_PACK_DELETED
#define pack_is_garbage(n) ((held & (pack(me, 0) | pack(me, n))) == 0)
#else
#define pack_is_garbage(n) ((held & (pack(me, 0) | pack(me, n))) == 0 && n < packsPublished)
#endif

#ifdef BREAK_ORPHAN_OF_LATER_TERM
#define may_judge(w) true
#else
#define may_judge(w) (w <= me)
#endif

#ifdef BREAK_ORPHAN_BEFORE_EARLIER_TERMS_GO
#define may_sweep (last != 0)
#else
#define may_sweep (!holdsEarlierTerms)
#endif

#ifdef BREAK_UPCOMING_OBJECT_DELETED
#define upcoming 0
#else
#define upcoming (place | staged | (moving -> segment(me) : 0))
#endif

#define old_pack(n)    (pack_is_garbage(n) -> pack(me, n) : 0)
#define old_segment(w) (!ended && may_judge(w) && may_sweep && !((held | upcoming) & segment(w)) -> segment(w) : 0)

/* The janitor seals a writer that has released its shard only once that term is over. */
#define dead_packs(w) ((head[w].sealed || head[w].released) && (!head[w].published || is_over(w)) -> packs_of(w) : 0)

/* All that this writer and the janitor may delete. */
inline clean_up() {
  garbage = bucket & (old_pack(0) | old_pack(1) | old_segment(0) | old_segment(1) | old_segment(2) | dead_packs(0) | dead_packs(1));
  used_by(copyAt, latest, needed);
  assert((needed & garbage) == 0);
  bucket = bucket & ~garbage; garbage = 0; needed = 0
}

#ifdef BREAK_SETTLED_WITH_INHERITED_PACK
#define is_settled (!holdsEarlierTerms)
#else
#define is_settled (!holdsEarlierTerms && (held & ALL_PACKS & ~packs_of(me)) == 0)
#endif

proctype Writer(byte me) {
  short place, staged, stagedPlace, held, needed, garbage;    /* held: the objects of its checkpoints from first to last */
  byte first, last, stored, packsWritten, packsPublished, c;
  bool holdsEarlierTerms = true, moving, moved, final, ended;

  if
  :: atomic { me > 0 && owner == me - 1 ->
       head[me - 1].sealed = !head[me - 1].released; owner = me; place = latestPlace }
  :: me == 0
  fi;

  do
  :: atomic {
     if
     /* A refresh stores a pack, with the file unchanged or replaced by a new one. */
     :: !final && staged == 0 && packsWritten < (me == 2 -> 1 : PACKS) ->
        if
        :: place != 0
        :: place = pack(me, packsWritten)
        fi;
        if
        :: last != 0 -> final = true
        :: true
        fi;
        bucket = bucket | pack(me, packsWritten);
        staged = place | pack(me, packsWritten); stagedPlace = place; packsWritten++;
#ifdef BREAK_DROP_BEFORE_HEAD_IS_STORED
        held = (report >= last -> staged : held)
#endif
     :: staged != 0 && stored == 0 && !head[me].sealed && latest < CHECKPOINTS ->
        assert(includes(bucket, staged));
        latest++; uses[latest] = staged; latestPlace = stagedPlace; stored = latest;
        head[me].published = true; head[me].released = final
     :: stored != 0 ->    /* the head is known to be stored */
        last = stored; first = (first == 0 -> last : first); held = held | staged;
        packsPublished = packsWritten; ended = final; staged = 0; stagedPlace = 0; stored = 0
     :: !head[me].sealed && !head[me].released && !head[me].settled && last != 0 && is_settled -> head[me].settled = true

     /* The file moves out of its pack. */
     :: !moved && !moving && !final && last != 0 && (place & ALL_PACKS) -> bucket = bucket | segment(me); moving = true
     :: moving -> place = segment(me); moving = false; moved = true

     /* Retention.advance. */
     :: !ended && last != 0 && holdsEarlierTerms && report >= first -> holdsEarlierTerms = false
     :: !ended && !holdsEarlierTerms && first < last && report > first -> first++; used_by(first, last, held)

     /* A released shard holds its packs until a successor has settled. */
#ifdef BREAK_RELEASE_FREES_PACKS
     :: ended && held != 0 -> held = 0
#else
     :: ended && held != 0 && is_over(me) -> held = 0
#endif

     :: true
     fi;
     d_step { clean_up() }
  }
  od
}

proctype Copy() {
  do
  :: d_step { copyAt < latest -> copyAt++ }
  od
}

init {
  atomic { run Writer(0); run Writer(1); run Writer(2); run Copy() }
}
