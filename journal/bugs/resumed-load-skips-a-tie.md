# A load that was run again skipped an id's later line

**Found by** the author of [an earlier fix](load-keeps-first-line.md), as what remained of it.

**How it showed.** A file had an id twice with one version, and the mapping hid a field from `_source`. A load stopped after the first line and was run again. It kept the first line, and exited with 0.

**Cause.** A load knows an earlier run's document by comparing its source with the line, and a get left out the hidden fields. The test for the fix found the opposite mistake too. Another writer's document passed for the load's own if the two differed only in a hidden field, and was then replaced.

**Fix.** A get takes `hidden_source`, as a search does, and the load compares the whole source.

| Also considered | Against it |
|---|---|
| Filter the line as the mapping does, and compare what is left | It keeps the opposite mistake, and needs the engine's filter in the command |
| A search with `hidden_source` | It needs a refresh for each batch |
| Send the option only if the mapping hides something | A template can give such a mapping to the index that the load itself creates |

**Cost.** A node of 0.5.0 refuses the option. So during an upgrade, a load that meets a skipped id a second time can stop with that error, and must be run again.

**Test.** `LoadIT.aLoadThatIsRunAgainKnowsItsOwnLinesThoughFieldsAreHidden` and the test after it, which fail without the fix.
