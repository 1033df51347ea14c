# Sending what was left behind undid writes

**Found by** an independent test of regions.

**How it showed.** The file dropped external versions, so a feed's older writes then passed. It overwrote a later update that had set a price to what the new leader had. After a rebuild at the new leader it went, with no error, into the index that nobody read.

**Cause.** Its actions had a condition and no version. An update that changed nothing left no trace for that condition. Nothing asked whether the index was still in use.

**Fix.** Each action carries its version, that of a delete too, which a fenced index now keeps. While such a file may come, an update that changes nothing writes a document from before the promotion once more, with the same version. The command and the primary both refuse once another index has taken the promoted one's place.

**Cost.** Such an update costs a write, once for each document. It still answers `noop`: the first fix said `updated`, and an independent test saw a script sell stock that was not there. Versions need feature level 4, below which the command refuses if it sees an external one.

**Test.** `RegionsIT.theFileKeepsVersionsAndLaterUpdatesAndGoesIntoNoReplacedIndex`.
