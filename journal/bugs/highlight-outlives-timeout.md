# Highlighting a phrase ran on after the timeout

**Found by** an independent test of [the fix for phrases](phrase-outlives-timeout.md).

**How it showed.** Ten searches highlighted a phrase of 1,000 `ha` in a text of 150,000. 20 s after their 503s they still took every search thread. A thousand wildcards ran 3.5 s past the timeout.

**Cause.** The highlighter checked in only before each field. It matches on an index of its own, which the first fix never saw.

**Fix.** It checks in as it analyzes, as it tries patterns, and as it reads a phrase's positions (`StoppableHighlighter`).

**Cost.** A counter in each of those loops.

**Test.** `HighlightTest.theWorkOnOneTextChecksIn`.
