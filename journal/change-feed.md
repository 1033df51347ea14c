# One feed of each segment's changes

## The problem

Caches learned of deletes and amendments in four ways.

| Way | For | Its weakness |
|---|---|---|
| `ChangeLog`, a list of steps with each document's earlier row | Counts and match lists | It was written by whichever search came first, under a lock. It lived in the cache of counts and expired after two idle minutes. A checkpoint that no search had noted was not in it |
| `ChangedDocs`, a ring of document numbers | Notes | It worked the same differences out again, in an account of its own |
| `AmendmentCounter` | Totals | A third pass over the same amendments |
| Comparing two positions | Columns, rows and filters | A column held its field's amended values alive, only to compare them later |

Two things are planned that need more of this. Compact answers that are corrected from the changes want a small name for a checkpoint, and an answer that costs nothing when little has changed. Postings and rows off the heap must
hold no object of a position.

## The design

Each open segment has one `ChangeFeed`. A cache keeps a `Mark`, which is two numbers, and asks its view for the `Changes` since.

- **A checkpoint is appended when it is opened.** So the feed's latest position is one that is open anyway, which is why the old log's timer is gone. Every checkpoint is in the log, whether or not it was searched.
- **The log is flat:** an array of documents, one of their earlier rows, and one of checkpoints. A reader takes a snapshot with no lock, and finds two offsets by bisection. The number of changes is then a subtraction, and the documents are a range that can be copied anywhere.
- **It is written only while it is followed.** A writer that takes 100,000 changes a second and no searches pays nothing. Once the log has forgotten the newest mark that any cache asked about, it stops. That needs no clock.
- **With no room in its account it is dropped,** and begins again at the next search.

## Options that we did not take

| Option | Why not |
|---|---|
| Keep appending on searches | It keeps a lock on the search's path, and pins an old position when searches stop |
| A chain of steps, as in the old log | A term that is searched every few minutes would follow hundreds of pointers, where the ring had one array |
| Correct columns from the log too | A log forgets, and packing a column again takes seconds. Amendments already carry sequence numbers, so the feed answers that question from them, for any age and in either direction |
| Marks that are offsets in the log | They need no bisection, but mean nothing to a segment that is warmed before its checkpoint, and do not give the sequence number that the other question needs |

None of these was built. The old log stored a root's nested rows with each change. The new one logs nested documents like any others, and takes those that did not change from the later checkpoint.

## What it costs

A followed segment's difference is now worked out on the path of a refresh, and not by the first search after it. It reads a pointer for each 4,096 documents and a number for each page of amendments, and copies the earlier rows.
We did not time it by itself, nor freshness. The log takes up to half a byte a document, about what the two logs took together.
