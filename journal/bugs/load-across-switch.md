# A load that met a rebuild's switch left ids twice

**Found by** an independent test of the operator's tools.

**How it showed.** A load through an alias gave items new routing keys while the alias was switched. It exited with 0, and the new index had old and new documents side by side.

**Cause.** `load` looked at the index once. If that had one shard it never searched for other keys. It also deleted earlier documents by the name of the index that had taken the line, and such deletes stay with the source.

**Fix.** `Destination.follow` asks where the name leads after each step that names an index, or fails in one, and does the step again in the new index. There it deletes only for lines that the index holds, since an alias can be moved anywhere. Deleting through the alias would be simpler, but a delete that is sent again after shards have merged would take the new document. Fields that a switch brings along no longer count as guessed by the load.

**Cost.** One small request for each bulk whose lines have ids, and another if any has moved. The node that is asked may not yet have heard of a switch that has not been acknowledged. A versioned delete that is under way while the old index is deleted creates that again, empty.

**Test.** `LoadIT.aLoadThatMeetsASwitchLeavesOneDocumentForEachId`, and `MisreadingsTest.aFieldThatASwitchBroughtAlongWasNotGuessed`. The first began with 3 shards to 4, where the switch is rightly refused: an id that is just moving meets itself.
