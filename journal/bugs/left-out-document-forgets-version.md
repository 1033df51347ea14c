# A document that a rebuild left out forgot its version

**Found by** an independent test of the fixes to rebuilds.

**How it showed.** In a rebuild to fewer shards, version 5 was copied and version 9 was refused. After a switch with `accept_data_loss=true`, a late version 3 got a 201. Release 0.4.0 refuses it.

**Cause.** A target that carries markers gives an eviction's own marker version 0. A delete made up for that with a carried marker, and the eviction of a refused document did not.

**Fix.** `Copier.leaveOut` sends a carried marker too, one below the refused version. The refused version itself would stop the operator from sending the mended document again.

**Cost.** One more marker for each refused document. An `external_gte` write of the version just below the refused one is still taken.

**Test.** `RebuildIT.aDocumentThatIsLeftOutOfFewerShardsStopsOlderWritesAndCanBeSentAgain`.
