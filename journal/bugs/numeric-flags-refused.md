# The high-level Java client could not use `flags` of `simple_query_string`

**Found by** an independent test of the clients.

**How it showed.** A query with the flags `AND` and `OR` got a 400, `has the unknown flag [5]`. A `value_type` of `number` or `numeric` on an unmapped field got one too.

**Cause.** That client writes the flags as their bit mask, and only names and -1 were read. Those two value types were looked up as field types.

**Fix.** A whole number is the mask, and both value types mean `long`, as in OpenSearch. `regexp` already took its mask.

**Cost.** None.

**Test.** `QueryCompilerTest`, `AnswerShapeTest`.
