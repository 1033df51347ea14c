# `PUT _mapping` took changes that spoil stored values

**Found by** independent tests of the write path and of answers.

**How it showed.** With `"fields": null`, a field lost its subfields, which could then come back with another type: a stored 5 summed as 2.5e-323. A `null_value` or `normalizer` of the word "default" could be added or dropped.

**Cause.** The merger took null for a new value, and the compiler then took it for none. The check of compatibility gave a missing parameter the text "default".

**Fix.** A null for `fields`, or for an option of an object such as `dynamic`, changes nothing. A missing parameter equals no value, but for `analyzer`, where it does mean the one named `default`. Objects and arrays are compared by their JSON; before, any two were equal.

**Cost.** None.

**Test.** `SchemaTest.anOptionThatIsNullRemovesNothing` and `theWordDefaultIsAValueLikeAnyOther`.
