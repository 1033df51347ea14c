# A bad item failed the next update of its id, if a good item had asked for the same field

**Found by** a developer, reading the code for [another fix](resent-bad-items-stall-bulk.md).

**How it showed.** In a unit test, a batch gave a new field `10`, `"11"` and `"n/a"`. A good update of the third id failed with it.

**Cause.** The catalog's change did not parse a write that asked for the same fields as an earlier one. So it did not see that the write was unfit, and judged the update with the bad value in it.

**Fix.** A write whose id comes again is always parsed.

**Cost.** One more parse of each such write that brings new fields.

**Test.** `PrimaryShardTest.aBadValueFailsAloneThoughAGoodOneAskedForTheSameField`.
