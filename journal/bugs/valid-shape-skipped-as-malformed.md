# `ignore_malformed` skipped valid shapes, and `fields` showed skipped ones

**Found by** an independent test of reports and shapes.

**How it showed.** A square that said its ring was clockwise was acknowledged and not indexed, so a deletion of the documents without an area deleted it. Conversely, `fields` showed a text that was no shape, though `exists` said that there was none.

**Cause.** What is unsupported threw the same exception as what is malformed. And `fields` did not check the values of types that take objects.

**Fix.** A value's `orientation` is now obeyed. A polygon across the date line, a longitude past 180 and too many points throw `UnsupportedValueException`, which is never skipped. `fields` puts a shape through the same test as other values.

**Cost.** A document with such a shape, which 0.6.0 took, gets a 400 when it is next written, rebuilt or reindexed. Under `ignore_malformed`, `fields` cuts each shown polygon up again.

**Test.** `GeoShapesTest`.
