# `collate` dropped every phrase of a nested field

**Found by** an independent test of answers against OpenSearch 3.5.

**How it showed.** A `phrase` suggester on `offers.title`, with a plain `match_phrase` of that field as its `collate`, suggested nothing.

**Cause.** The query saw only roots. OpenSearch runs it over nested objects too.

**Fix.** `AnyLevel` also tries the query on the objects at the level of each field that it asks for. Other levels are not tried: OpenSearch does try them, so there a query that only excludes is passed by any nested object.

**Cost.** None for queries that name no nested field.

**Test.** `NestedAnswersTest`.
