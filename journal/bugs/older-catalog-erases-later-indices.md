# An older catalog that was put back erased what came after it

**Found by** an independent test of the operator's tools.

**How it showed.** The catalog was replaced with a copy from before an index and its snapshot were made. `verify` found nothing, the node started green, and cleanup deleted the snapshot and the index's definition. The last catalog was then of no use.

**Cause.** Running nodes notice a catalog that goes back, but nothing in the bucket told a starting one.

**Fix.** The controller notes the catalog's version in `begun/catalog` after each change. A node refuses to start on a lower one, and `verify` reports it. The message says how to go on without the later changes.

| Also considered | Against it |
|---|---|
| Look for live owner records that the catalog lacks | It rests on a listing, and misses later snapshots, mappings and aliases |
| Keep the version on each node's disk | Disks are caches. It would also refuse a whole bucket that was rightly put back |
| Store the note before the change is acknowledged | One more round trip in every change, and one more key whose failure stops them all |

The note follows a change by about a quarter of a second. A catalog that lacks only what came in the last such moment before all nodes died still passes.

**Cost.** One read at each start, and at most four writes a second while the catalog changes.

**Test.** `BucketOpenerTest.anOlderCatalogThatWasPutBackIsRefusedUntilItsMarkIsDeleted`.
