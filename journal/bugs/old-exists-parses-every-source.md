# `exists` in an old index parsed every source that lacked the field

**Found by** reading [its design](../exists-without-a-field.md), which expected a time-out at ten million documents.

**Cause.** Each document without the field's name was parsed and analyzed again, though nearly all of those lack the field.

**Fix.** A source is parsed only if it has the text of a key that could fill the field, or an escape that could spell one.

**Cost.** None. On a busy machine, 200,000 documents without the field took 149 to 312 ms, where they had taken 1,091 to 1,839. Each source is still read, and those that have the key are still parsed. So a much larger shard still times out until it is rebuilt.

**Test.** `OldExistsTest`.
