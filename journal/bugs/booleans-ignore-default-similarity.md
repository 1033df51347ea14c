# Booleans were scored without the index's default similarity

**Found by.** A comparison with OpenSearch on 20,000 documents whose stock had been changed in place.

**How it showed.** An optional `term` on a boolean put whole scores about 1% off. The term's own score was 0.347 for 0.510 with a `k1` of 0.5.

**Cause.** We suspected statistics that amendments had outdated, and those were exact. Only texts and keywords took `index.similarity.default`, so booleans and `_routing` kept BM25's usual numbers.

**Fix.** The default scores every field that names no other.

**Cost.** None.

**Test.** `DefaultSimilarityTest`, which fails without the fix.

## The order of phrase suggestions

The same comparisons found phrases in another order. In all five cases on one shard, both engines showed the same scores for them. OpenSearch then goes by digits that it does not show, and Sluice by the text, as both do over several shards.
A sixth differed in a score's last bit, since OpenSearch's usual discount is a `float`. Ours now is too, and that seed agrees.
