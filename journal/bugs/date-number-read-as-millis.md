# A number for a date was read as milliseconds, whatever the field's format

**Found by.** An independent comparison with OpenSearch 3.5.

**How it showed.** On an `epoch_second` field, `gauss` with `origin: 1790000000` scored every hit 0, and `missing`, `include` and `exclude` of
aggregations meant January 1970.

**Cause.** One method read both sort values, which are milliseconds, and values that stand for a document's.

**Fix.** The second kind goes through `ValueFormat.asInDocuments`, which reads a number's digits in the format. If an aggregation's own `format`
cannot read it, the field's does, where OpenSearch refuses. The digits of a sort's `missing` are milliseconds, in quotes or not.

**Cost.** Milliseconds given for a field whose format has no `epoch_millis` are now read in that format or refused, as in OpenSearch.

**Test.** `QueryCompilerTest.aNumberForADecaysOriginIsReadInTheFieldsFormat` and cases of `AnswerShapeTest`, which fail without the fix.
