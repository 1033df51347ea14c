# One polygon stopped its shard

**Found by** an independent stress test.

**How it showed.** A square with 2,400 holes that touch in one point held the shard's write thread for minutes. Other writes and gets got 429s under green health.

**Cause.** The meter charged the square of the points in advance, and then called Lucene's tessellator, which never looks at a clock. When it finds no corner to cut off, it tries each diagonal against each edge, which is cubic.

**Fix.** Above 400 points the tessellator runs with its monitor, which checks the document's time at each step. The search for a diagonal has no such step, so it is refused beforehand if over 2,000 points are left. A replay is not watched, since its polygons were cut up in time once.

We looked for a cheaper hook. The tessellator reads only plain arrays, and a thread that is abandoned would go on working. Watching only polygons that touch themselves would rest on a proof that the others never get stuck in floating point, which we do not have.

**Cost.** The monitor copies the remaining points at each step. These are milliseconds of CPU for one polygon, in three alternating rounds on a busy machine.

| Points | Unwatched | Watched |
|---|---|---|
| 1,000, smooth | 0.35 to 0.42 | 7.8 to 13.7 |
| 1,000, jagged | 5.3 to 5.9 | 12.2 to 17.5 |
| 9,990, smooth | 27 to 30 | 1,170 to 1,850 |
| 9,990, jagged | 510 to 660 | 1,620 to 1,670 |

**Test.** `GeoShapesTest.cuttingUpAPolygonCanBeStoppedAndNeverBeginsAStepOfMinutes`.
