/*
 * A history's list has a usual place and a spare one. Whichever the store refuses, and whenever a write that was given up lands, the
 * next term goes on from a list that has every record which the log no longer has.
 * It follows HistoryObject. One bit stands for a term's record. Each BREAK_ flag removes one rule.
 */
#define USUAL 0
#define SPARE 1

/* A place with term 0 is blank. `revision` is its ETag. */
byte revision[2], term[2], records[2];
byte owner, released;

/* A write to the usual place that its sender has given up. */
bool doubted;
byte doubtedOver, doubtedTerm, doubtedRecords;

#ifdef BREAK_USUAL_WINS_A_TIE
#define counts (seenTerm[SPARE] > seenTerm[USUAL] -> SPARE : USUAL)
#else
#define counts (seenTerm[SPARE] >= seenTerm[USUAL] -> SPARE : USUAL)
#endif

inline read(place) {
  d_step { seen[place] = revision[place]; seenTerm[place] = term[place]; seenRecords[place] = records[place] }
}

inline write(place, ofTerm, content) {
  revision[place]++; term[place] = ofTerm; records[place] = content
}

proctype Term(byte me) {
  byte seen[2], seenTerm[2], seenRecords[2], mine, at, step;

  d_step { owner == me - 1 -> owner = me }
again:
  read(SPARE); read(USUAL);
#ifndef BREAK_SPARE_READ_ONCE
  if
  :: seen[SPARE] != revision[SPARE] -> goto again
  :: else
  fi;
#endif
  d_step {
    seenTerm[USUAL] <= me && seenTerm[SPARE] <= me ->
    mine = (step == 0 -> seenRecords[counts] : mine)
  }
  do
  :: /* It enters its term, and then lists its record and lets the log go. */
     d_step {
       step < 2 && seen[at] == revision[at] ->
       mine = mine | (step == 1 -> 1 << me : 0);
       assert(owner > me || (mine & released) == released);
       write(at, me, mine); seen[at] = revision[at]; step++;
       released = released | (owner == me -> mine : 0)
     }
  :: step < 2 && seen[at] != revision[at] -> goto again
  :: /* The store refuses the usual place. */
     d_step {
       step < 2 && at == USUAL ->
       doubted = true; doubtedOver = seen[USUAL]; doubtedTerm = me; doubtedRecords = mine; at = SPARE
     }
#ifdef BREAK_GOES_BACK_WITHIN_A_TERM
  :: d_step { step == 1 && at == SPARE && revision[USUAL] == 0 -> at = USUAL }
#endif
  :: /* It blanks the other place, once its own has its list. */
     d_step {
       step > 0 && term[at] == me && seenTerm[1 - at] > 0 && seen[1 - at] == revision[1 - at] ->
       write(1 - at, 0, 0); seen[1 - at] = revision[1 - at]; seenTerm[1 - at] = 0
     }
  od
}

active proctype Store() {
  do
  :: d_step { doubted && doubtedOver == revision[USUAL] -> write(USUAL, doubtedTerm, doubtedRecords); doubted = false }
  od
}

init {
  atomic { run Term(1); run Term(2); run Term(3) }
}
