# A scroll skipped a page when a request was sent again

**Found by** two independent tests, of the clients and of recorded histories.

**How it showed.** A node that passed a page on was killed, or a connection between nodes was reset. The client asked again by itself, and the scroll ended normally with 2,000 of 3,000 hits.

**Cause.** The scroll moved on when a page was made, and all pages had one id, so a retry got the next page.

**Fix.** Each id names its page, and the scroll's home keeps the end of the last two. The previous id makes the same page again, ten times at most, and an older one is a 404. The first id is good only once: a retry of the second page looks exactly like a program that sends the first id for every page, and either guess would be silently wrong for the other. Giving the third page and failing later, once the client shows which kind it is, was rejected: a client that stops at a short page would never see the error. Clearing a scroll counts its ids as one, since some clients send them all.

**Cost.** A program that sends the first id every time now gets a 404 at its third page, which says what to send. Two of the project's own tests were such programs. A scroll whose [second page is lost](scroll-second-page.md) on its way to the client must start again.

**Test.** `FixedViewTest`: `aRequestThatIsSentAgainGetsTheSamePage`, `aProgramThatKeepsSendingOneIdGetsAnError`.
