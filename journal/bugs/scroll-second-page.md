# A scroll whose second page was lost got a 404 when it asked again

**Found by** the work on [skipped pages](scroll-skips-page.md), which left it open.

**How it showed.** The second page was lost between two nodes. The client got a 503, sent the same id again, and got a 404.

**Cause.** The first id was used up as soon as its page was made, although the node that answers the client might never get that page.

**Fix.** That node uses the id up, once it has the page and before it answers. Only one such call succeeds.

**Not fixed if the page is lost after that.** No right answer exists. A client that lost page two and a program that sends the first id for every page make the same two requests, and one needs page two and the other page three. Three ways to tell them apart were weighed. The connection says nothing, since both may open a new one. Sending page two again until a limit gives the second kind duplicates, with no error if it stops after a number of hits. Sending page three and page two later breaks the order, and a client that stops at a short page never gets it. A request on the connection that carried page two does not prove that the page arrived, since a proxy reuses its connections. So the answer stays a 404 that says what to do.

We also tried letting the first id repeat like any other. A program that keeps sending it then gets the second page again with a 200, which `FixedViewTest.aProgramThatKeepsSendingOneIdGetsAnError` rejects, so that was undone. Giving the id back when the write to the client's socket fails was not tried: it could help only with a page larger than the socket's buffer.

**Cost.** One more call between nodes for each scroll.

**Test.** `FixedViewTest.aSecondPageThatIsLostBetweenNodesIsMadeAgain`. What is left is a listed difference from OpenSearch, which skips a lost page in silence. `known-issues/scroll-second-page.py` shows it. That case was deleted for a time, with no fix.
