# A template overrode a rebuild's source

**Found by** an independent test of rebuilds.

**How it showed.** A rebuild that only changed the number of shards made a `double` an `integer`, and took an alias's filter away.

**Cause.** Templates were merged into the request first, so what they said counted as asked for. [An earlier fix](rebuild-forgets-fields.md) had kept that on purpose, though the manual said otherwise.

**Fix.** No template applies to a target. Laying it under the source would not do: a default analyzer, a field in a strict mapping, or an alias that the source had dropped, changes answers without replacing anything.

**Cost.** A rebuild that should follow a template must give that in its body.

**Test.** `DuringRebuildIT.aTemplateChangesNothing`.
