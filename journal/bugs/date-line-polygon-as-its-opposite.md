# A polygon across the date line was indexed as its opposite

**Found by** an independent test of reports and shapes.

**How it showed.** A ring around 180 degrees, with points at both 180 and -180, was found from the other side of the Earth and not from inside.

**Cause.** The check let every ring of the full width through, to spare belts and polar caps.

**Fix.** Such a ring is also read the short way. If it closes and has an area then, it crosses the line and gets the same 400 as any other. Documents that were indexed so stay as they are until they are written again.

**Cost.** None.

**Test.** `GeoShapesTest.aValidShapeThatCannotBeIndexedIsRefusedAndNotSkipped` and `aRingRoundTheEarthIsTaken`.
