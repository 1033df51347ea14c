# Scripts gave other values than Painless, in silence

**Found by** independent tests of jobs, writes and reports, and then by a comparison with OpenSearch 3.5.

**How it showed.** A deletion of all sellers but one deleted that one too. An update that tested `instanceof HashMap` wiped an object. `average().orElse(0)` mapped a new field as `long`.

**Cause.** Where the library has classes of its own, they had been compared with OpenSearch only on common scripts, and only as JSON.

| What | Before | Now |
|---|---|---|
| An `unsigned_long` in an operator | It equalled no number | It is a number |
| `instanceof HashMap`, `LinkedHashMap` or `ArrayList`, of a source or a search's `params` | False, and a cast failed | As in Painless |
| `orElse`, `orElseGet`, `reduce` and `toArray` of a stream of numbers | They forgot its type | They have it |
| `min` of doubles with a NaN; `findFirst` of a null; printing or comparing an optional | Our own results | Java's |
| `subList` | A copy, so `clear()` or `sort` on it did nothing | A view |
| The order of `new HashMap(m)`, `new HashSet(l)` and a search's `params._source` | That of another table | The JDK's |
| `==` of a declared `Integer` and a declared `Long`; `null instanceof def` | By value; false | False; true |
| A date or `byte[]` as JSON, and a place as text | Milliseconds, a list, a record's text | All digits, Base64, `lat, lon` |
| A decimal that a script moves within a source | Respelled as a double, as in OpenSearch | It keeps its digits |

**Fix.** See the table. Our maps and lists say which class they stand for (`StandIn`), and compiled code knows those classes only by their interfaces. Extending `LinkedHashMap` was rejected, since any method not overridden would show a member that is not decoded yet.

Painless cuts an `unsigned_long` to the other side's type, so there 2³² + 7 equals 7. That would again delete the wrong seller. Here it is compared exactly, and arithmetic that would drop bits gets a 400.

**The comparison.** Scripts were generated from `Library.all()`, for declared and `def` receivers, and from pairs of types under the operators. Each printed its result's type and value. Of 31,731 scripts, 19,951 give a value in both engines, and all of those now agree. 7,854 fail in both, and none fails only here. 3,926 run only here, such as `Object o = 1` and `new TreeSet(list)`. They were left, since they may be in use. The functions on vectors were not compared. Updates and searches on real nodes showed one more difference, which stays: `params` itself is a `HashMap` here, and in OpenSearch only a `Map`.

**Cost.** A script that changes a list while it keeps a `subList` of it now gets a 400, as in OpenSearch.

**Test.** `language.txt`, `ArithmeticTest`, `RewriteTest`.
