# `load` let a later line decide a new field's type

**Found by** an independent test of the operator's tools.

**How it showed.** Line 1 had a text in a new field, and line 2 an object with only a null in it. The two raced, and when the object won, every other line was rejected.

**Cause.** An object was noted only on the way to a value, or when it was empty. The node maps it as an object all the same.

**Fix.** An object with no value in it counts as a value.

**Cost.** None.

**Test.** `NewFieldsTest` of the load command.
