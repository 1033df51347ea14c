# A half-copied index answered as if it were whole

**Found by** independent tests of rebuilds and splits.

**How it showed.** A cancelled rebuild whose target had an alias left an index that counted 52 of 2,000 documents, and doubled those under a wildcard. `_open` opened the target of a running split.

**Cause.** A target with an alias was taken to be in use, and was left as it was. A split's target had only the ordinary closed flag.

**Fix.** A target that stays without a switch is always closed: at a cancellation, and when its source is deleted, also by `remove_index`. Its user can still open it. While a target is being filled, `_open` works only if its job's note says that it began open, so a rebuild's target can still be closed for a change of its analysis.

**Cost.** Whoever moved an alias to a target by hand, and then cancels or deletes the source, must now open the target. The closed target of a rebuild that release 0.4.0 began opens only at its switch.

**Test.** In `RebuildOrderTest`: `aTargetThatStaysUnfinishedIsClosedEvenIfItHasAnAlias` and `onlyATargetThatBeganOpenCanBeOpenedWhileItIsFilled`.
