# A snapshot that spanned a switch had the alias on no index

**Found by** a review of the code.

**How it showed.** The restored index lacked the alias that the application uses.

**Cause.** A snapshot chose its indices at its start, which left the target out. It read their aliases at its end, when the source had none.

**Fix.** The aliases are those of the catalog that chose the indices.

**Cost.** None.

**Test.** `DuringRebuildIT.aSnapshotThatSpansTheSwitchKeepsTheAlias`.
