# A cast dropped the high bits of an `unsigned_long`

**Found by** an independent test of the fixes to scripts.

**How it showed.** `(long)` of 2⁶⁴ − 1 gave −1.

**Cause.** Operators checked that an `unsigned_long` fits, but explicit casts treated it as any other number.

**Fix.** A cast to `long` or `int` gets a 400 if the value does not fit. Narrower casts go through `int`. `longValue()` still gives the low bits.

**Cost.** A script that relied on the cast must call `longValue()` or `intValue()`.

**Test.** `ArithmeticTest`.
