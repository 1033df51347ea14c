# A deletion that had timed out took the next index of its name

**Found by** an independent test of the core.

**How it showed.** A node without the store answered `DELETE /items?master_timeout=2s` with a 503. The client deleted and created the index through another node, and wrote to it. The first node reached the store again, and deleted the new index.

**Cause.** The timeout ended only the future. The change stayed queued for 30 s, and looked its names up in whichever catalog it then read.

**Fix.** A change carries its request's deadline in `ChangeTerms`. `BucketCatalog` asks it before it applies the change, and before each try of the PUT. If one change of a batch expires, the node writes the catalog as it was, which decides the earlier tries, and goes on with the others. A client that has left ends the deadline too, after a first second in which a script that does not wait is still served.

A large restore may need over 30 s, so only its start has the deadline. Its end is dropped if its client has left and the catalog has changed since (`Overtaking`). A rebuild's `_switch` was meant to stop trying once its client had left, but nothing told it. It now has a deadline too, which a `timeout` of over 30 s extends.

**Cost.** A change that is held up is no longer made once its client has left or timed out.

**Test.** `BucketCatalogTest.aChangeIsDroppedAtItsDeadlineAndThoseBesideItGoOn`, `CatalogEditorTest.aChangeIsNotBegunAfterItsRequestsTimeout`, `OvertakingTest`, and the late requests of `WriteSimulationTest`.
