# `load` doubled, overwrote or revived an item after it had skipped a line for its id

**Found by** an independent test of the operator's tools. The case of an alias was known from the manual.

**How it showed.** A file with two lines for one id was loaded into an index that was newer than both. The second line went in. Through an alias with `index_routing`, an id could be left under two keys.

**Cause.** A line that got a 409 was remembered as if it had been loaded, since an earlier run might have loaded it. The next line was then compared with that line, and not with the index. An alias's key turned the search for other documents off.

**Fix.** Forgetting skipped lines would break a load that is run again, whose ties must go to the later line. So the next line reads the document. It is the input's own only if its version, key and source are the skipped line's; otherwise the line is judged like a first one. If the document under the old key becomes the newer while a line moves it, the line is taken back (`Moves`). An alias's key counts as each line's own, and the search goes through the alias, so another tenant's document with that id stays.

**Cost.** One read for each line that follows a skipped one of its id, and 8 more bytes a slot in the table of ids.

**Test.** `LoadIT.aSkippedLineLetsNoStaleOneIn`, `aSkippedLineRevivesNothing`, `aLoadThatIsRunAgainGoesOnFromItsOwnLines` and `anAliasWithARoutingKeyReplacesOnlyTheDocumentsThatItShows`.
