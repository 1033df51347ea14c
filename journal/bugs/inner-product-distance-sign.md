# `max_distance` had the other sign than in OpenSearch's engine `lucene`

**Found by** an independent test of searches.

**How it showed.** In the space `innerproduct`, 2.5 found the products of -2.5 or more, where OpenSearch finds those of 2.5 or more.

**Cause.** The distance was minus the product, whatever the engine.

**Fix.** A field that names `lucene` takes the product itself. Other fields keep their sign, since Faiss could not be run for a comparison.

**Cost.** A program that relied on the old sign with that engine must turn it.

**Test.** `KnnSearchTest.theEngineLuceneTakesAnInnerProductForADistance`.
