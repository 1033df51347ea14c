# `verify` passed a history whose definition was damaged

**Found by** an independent test of the operator's tools.

**How it showed.** It said "No damage found", and a rewind then got a 500.

**Cause.** It only noted the definitions of waypoints and chapters as referenced.

**Fix.** It reads each once, and also those that a rewound shard has yet to replay. It tells a missing list from one that never was.

**Cost.** One read for each definition that a history keeps. `--quick` reads the chapters of a rewound shard that has not published yet.

**Test.** `BucketCheckTest.findsAHistorysLostListAndDefinition`.
