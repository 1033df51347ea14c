# The changelog misstated how a sort's `missing` date is read

**Found by** an independent comparison with 0.2.0.

**How it showed.** On a `yyyyMMdd` field, `"missing": "20260601"` sorted as January 1970, where 0.2.0 read it in the format. The changelog said that the format applies.

**Cause.** [The change](date-number-read-as-millis.md) was meant, to match OpenSearch. The changelog's row was true only of aggregations.

**Fix.** The changelog and the manual say so. The code is unchanged.

**Test.** A case of `AnswerShapeTest` covers the behavior.
