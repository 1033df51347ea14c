# An update dropped a number that was the same double as the old one

**Found by** an independent test of the clients.

**How it showed.** An acknowledged update of `1234567890123456.78` to `…79`, or of a keyword from `1.1` to `1.10`, kept the old value.

**Cause.** `PartialUpdate` compared values as trees of doubles, and kept the old bytes of each equal one, even when the update was no no-op.

**Fix.** An update always takes the bytes that it was given. It is a no-op only if every value is the same as a decimal. Comparing the text would have been simpler, but a client that reads `10.50` and writes `10.5` would then never get a no-op.

**Cost.** Values that are equal as doubles and differ in text are parsed twice.

**Test.** `PrimaryShardTest.anUpdateKeepsEveryDigitThatItWasGiven`.
