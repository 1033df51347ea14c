# One accepted number made `pretty` and `filter_path` a 500

**Found by** an independent stress test.

**How it showed.** A document with `1e-9999999999` was accepted. Every answer that held it failed with either parameter.

**Cause.** The answer was parsed again with each decimal as a `BigDecimal`, whose exponent is an int.

**Fix.** `ExactTree` keeps the text of each decimal. That also stops `1E5` from being rewritten as `1E+5`.

**Cost.** None.

**Test.** `RestServerTest.aReshapedAnswerKeepsItsNumbersAsTheyAreWritten`.
