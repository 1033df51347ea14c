# A bulk's refused items held up other indices' new fields

**Found by** an independent test of [the fix that caused it](later-item-admits-bad-one.md). No release has it.

**How it showed.** An index had 996 of its 1,000 fields. In a bulk of 10,000 items, 99% passed the limit and the rest added a field that fitted. A write with a new
field to another index waited 8 to 10 s. With values that their dynamic template refuses, it got a 503 after 30 s.

**Cause.** Each refused source was parsed again within the change of the catalog, and a node makes those one at a time. Some refusals show only once the whole
mapping is compiled with the document's new fields.

**Fix.** New fields are counted against the limit before anything is compiled. That also covers items that fit alone, but not together. A batch with any refusal that
did take compiling is rehearsed in its shard's turn, and the catalog's change keeps such a refusal if the rehearsal repeats it.

The count at first missed the members of a template's object: with 10,000 such items, another index waited 2.6 s. It still misses the targets of a template's `copy_to`, which took [another fix](copied-fields-hold-catalog.md).

**Not chosen.** Making these refusals final at once would fail good items: an earlier item can give the name a type that takes the value, or that has no subfield.

**Cost.** More batches are rehearsed. Such an item keeps its 400 even if a racing write has just mapped its field to fit, as if it had come first. A document that
passes the limit and has another fault may be told of the limit instead.

**Test.** `FieldLimitTest`, and `BatchAgainstSinglesTest.refusedWritesDoNotEachCompileTheMappingWithinTheChangeOfTheCatalog`.
