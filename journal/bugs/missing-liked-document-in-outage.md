# `more_like_this` of a missing document failed while the store was down

**Found by** an earlier test of an outage. It was a known issue.

**How it showed.** The search got a 503, despite `max_staleness`.

**Cause.** A document that searches do not show is asked of its primary, in case it is new. A primary needs the store to answer.

**Fix.** The search has already shown that the document is missing from a state that is new enough. That stands if the get is refused with a 503 or takes over 2 s.

**Cost.** Such a search takes 2 s during an outage.

**Test.** `OneViewTest.aLikedDocumentThatIsMissingNeedsNoPrimary`.
