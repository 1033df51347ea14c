# LightGBM took another branch on a logged value than the stored model did

**Found by** an independent test of relevance features.

**How it showed.** A rating was logged as 4.3, and LightGBM split at 4.300000000000001. The model here compares the float, 4.30000019, and went the other way.

**Cause.** The log had a float's shortest digits, which are another number once they are read as a double.

**Fix.** The log has all the digits. We first meant to move the thresholds instead, but that would spoil models that were trained on arrays of floats, and nothing in a dump tells the two apart.

**Cost.** Logs are a little longer. Models that were trained on the old logs keep the difference until they are trained again.

**Test.** `LearnedRankingTest.logsHaveEachFeaturesScore`.
