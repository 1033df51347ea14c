# Batches logged more than they had reserved

**Found by** an independent test of the gap that [an earlier fix](updates-pass-log-limit.md) had left.

**How it showed.** Four bulks each had 30 small updates of one 900 KB document, and then a new field. The log reached 108 MB against a limit of 38. Nothing was lost, but a takeover has memory and time for the limit only.

**Cause.** Once a write's new fields are stored, it and all before it must go into the log together, or it would get a 503. A later update of an id is decided only as the batch is applied, too late to wait for room, so it was let through without any.

We then compared each part of a record with what is reserved for it, and found five more gaps:

| What | Could exceed its reservation by |
|---|---|
| The edits of a change in place, which counted as nothing. A short script can change a thousand nested prices | Several times the source |
| The routing key of an updated document, and any key outside ASCII | 32 KB a write |
| A job's script, which a batch reserves once, and which was then taken off each write's size | The script's length for each write |
| A replaced original's marker, and a job's tally | 0.5 KB a write, and 60 KB |
| A large batch needed only the last eighth of the log to be free | Its whole size, up to 35 MB |

**Options for the first.**

| Option | Outcome |
|---|---|
| Reserve all that a rehearsal finds | It is 27 MB for such a bulk, and up to 32. Two of those pass the limit, or a batch must wait for an almost empty log |
| End a batch before a new field whenever a repeated id precedes it | It needs no sizes. But a thousand updates of one id, each with a new field, would take a thousand round trips |
| **Rehearse, and end a batch with new fields once it has grown by 3 MB** | Chosen. The rest of it is then small enough to wait for |

**Fix.** `LogRoom.growthOf` bounds everything that a write logs. The turn that finds the new fields hands the growth on to the one that applies them. A batch must fit the log, unless it is over half of it, and a router sends a large document alone.

**Result.** The same bulks peak at 37 MB.

**Cost.** A batch with new fields and a repeated update is rehearsed. While the log is over half full, a document of 16 MB waits for a checkpoint, where it went in at once. A single document can still pass the limit if it is over half of it, which takes a heap under 340 MB.

**Tests.** `LogRoomTest`, and `LogLengthTest.aBatchMustFitButNeedsNoMoreThanHalf`.
