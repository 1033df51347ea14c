# A hybrid search failed if two nodes in a row died between its rounds

**Found by** reasoning about [hybrid ranking](../hybrid-ranking.md), and then shown by a test.

**How it showed.** The search got a 503, though a third copy was well.

**Cause.** A search whose fetch failed started again only once, since its second try fetches along with the query. A hybrid search cannot.

**Fix.** A lost node lets a search start again up to four times, within its time limit.

**Cost.** None while no node is lost.

**Test.** `HybridSearchTest.itOutlivesTwoNodesThatAreLostInTurnBetweenItsRounds`.
