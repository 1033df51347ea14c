# A `composite` over two types of one field never ended, or showed counts as `true`

**Found by** an independent test. After the key 2⁶⁴ − 1 of an `unsigned_long`, an index that maps the field as a date began again at 1970. Beside a boolean, 3 and 12 were shown as `true`.

**Cause.** Each index read `after` as a value of its own type, though the key may come from another. And the first index's type chose how all keys were shown.

**Fix.** A number in `after` is taken exactly as it is written. `after_key` is text only if every index reads that text back as the key. Booleans give way to numbers, in `terms` too.

**What the generated test added.** A histogram of a boolean showed boolean keys, and its next page was refused. Reading the code also showed that a long beyond 2⁵³ beside a double was rounded in `after_key`.

**Cost.** An `ip` in `after` is compared as it is written, so a hand-written one had to be in its shortest form, until [that was fixed](composite-ordered-addresses-as-text.md).

**Test.** `CompositeKeysTest` pages by one bucket through every pair of ten numeric types, and through a keyword beside an `ip`. All three of its cases failed before.
