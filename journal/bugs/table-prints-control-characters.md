# `_cat` tables printed line ends and escape codes raw

**Found by** an independent test of the guards.

**How it showed.** An alias's routing key could forge a row of `_cat/aliases`, or steer the operator's terminal.

**Cause.** Only names are checked for control characters, and a table wrote every cell as it was.

**Fix.** Every table of text shows them as `\u000a` and the like. JSON has the value itself.

**Cost.** None.

**Test.** `AdminIT.aTableShowsControlCharactersAsEscapes`.
