# A new field changed where the page of a point in time started

**Found by** an independent comparison with 0.2.0. No release has it.

**How it showed.** In a point in time of two indices, `search_after: ["1790000003"]` on an `epoch_second` date gave the first page again, once a write had added an unrelated field.

**Cause.** Where indices differ in a sort field's type, `search_after` takes a number as it is written. The gatherer no longer knows the mappings that a point in time keeps, so it took any older one for such a difference.

**Fix.** A field never changes its type, so an older mapping can differ only through a key's `unmapped_type`. Only one that is unlike the field's own type counts.

**Second fix.** That was still a guess from today's mappings. It moved the page under an unlike `unmapped_type`, and when another index gained the field with another type. Now the
point in time's home [keeps the mappings](../paging-over-mixed-types.md#a-point-in-time), and the guess is deleted.

**Test.** `MixedSortIT.aNewFieldDoesNotChangeWhereThePageOfAPointInTimeStarts` and `aFieldOfAnotherTypeThatComesLaterDoesNotMoveThePageOfAPointInTime`, which fail without the fixes.
