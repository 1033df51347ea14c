# A crowd of slow searches

[The manual](../docs/internals/searching.md#who-goes-first) states the rules. Each figure is one run. Those of `QueueRig` are simulated, with two threads.

## The problem

The scheduler gives the threads to whatever has had least, which is right for a few slow searches among quick ones. In a crowd it is the worst order: all advance together, and [time out together](bugs/slow-crowd-gets-no-answers.md). Nothing knows a search's cost before it has run.

## The options

| Option | Verdict |
|---|---|
| Fewer seats | Not built. Two endless searches would then shut out every other slow one |
| Oldest first, always | Not built, for the same reason. So up to twice the threads still share them for a third of their time, and a search is not held until it has had a sixteenth of what older ones have |
| **Oldest first in a crowd, with a forecast** | Kept. The furthest searches show a least cost long before one ends, so the last in line are refused first |
| The order of arrival on each node | Not built. A search needs all its nodes, and a burst reaches them in different orders. The order is that of the entrance's clock |
| Trying every newcomer | It is enough for one burst. But 400 clients that come again at once fill the threads with trials of 4 to 30 ms |
| **Recognizing the crowd by its shape** | Kept. It is only a hint: a shape that has been cheap lately is still tried |

The forecast takes the mean of the known costs above what a search has had. Those are the last 32 ends, and the furthest searches under way. It lets a search stay if it would end within four fifths of its remaining time. That margin loosens as the search waits, so few are refused late.

## Results

| In `QueueRig`, with 30 s each | Answered | Could be | Refused | Timed out |
|---|---|---|---|---|
| 20 of 8 s, at once | 6 | 6 | 14, within 10 s | 0 |
| 400 of 2 s, at once | 27 | 30 | 373, within 5 s | 0 |
| 400 clients with searches of 2 s, for a minute | 54 | 60 | The rest | 0 |

Beside the last, cheap searches had a p99 of 3 ms, and searches of 150 ms took 317 ms at most. These runs had a margin of 0.85, and equal shares for the crowd's queues.

On a real node of two processors, 400 clients sent searches of 2.1 s for 45 s. They got 62 answers and 14,733 refusals, with a median of 0.13 s, and none timed out. All 1,448 cheap searches beside them were answered, the slowest in 1.3 s.

## What went wrong on the way

- A shape that had once been cheap was tried for five minutes more. A test's first calibration was cheap, so the real flood got 7 answers, and 644 cheap searches were refused. It is now 10 s, and a shape that is mostly slow has its trials in a queue of its own.
- With such trials the crowd's newcomers took most of its share, and their wasted work counted as its pace: 11 answers and 22 time-outs. The oldest now have the largest share, and lost work does not count: 30 and 6.
- A held search may have a lock that the oldest need, and they would then have waited until they timed out. We found that by reading, and know of no such lock. One that uses none of its turns now holds nobody back.

## Still open

- A cheap search with the crowd's shape and index, rarer than about one a second, may be refused with it. Under a flood that has their shape, most such searches are.
- A wide search is judged only by the nodes that it has reached. If a group answers nothing, more keep entering.
