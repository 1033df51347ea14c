# Stricter checks of shapes stopped replays and updates

**Found by** an independent attempt to break the fixes to shapes.

**How it showed.** A shape that 0.6.0 had acknowledged, such as `POINT (250 10)` under `ignore_malformed`, kept its shard red after a kill and an upgrade. A rewind over it hung, and its document took no update. A valid polygon round the world was taken for one across the date line. And 0.6.0 could not replay a clockwise shape that this release took at level 3. None of this was released.

**Cause.** The [fix for skipped shapes](valid-shape-skipped-as-malformed.md) put its refusals into the parser, which also reads what was accepted long ago.

**Fix.** The parser reads a shape as 0.6.0 did, and notes the objection as a `CutInput`. Only the primary, as it decides a write, refuses one that the former source lacks. Completions already worked so. A side from -180 to 180 counts as a crossing only between points off that line. A clockwise orientation waits for level 4.

**Cost.** A shape with `180` or `orientation` in its text is read twice.

**Test.** `GeoShapesTest.aShapeThatAnEarlierReleaseTookIsReplayedAndUpdatedAsItWas`, and its neighbours.
