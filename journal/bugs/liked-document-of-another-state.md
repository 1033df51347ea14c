# `more_like_this` read its document from another state than the search

**Found by** an independent test of tokens.

**How it showed.** A listing was rewritten, and a search with that write's token found listings like the old text, in 12 of 12 rounds.

**Cause.** The document is fetched by a search of its own, which was given only `max_staleness`. It also ignored the point in time and the preference, could take the operator's default staleness without the answer saying so, and was left out of the answer's age and token.

**Fix.** `SearchParameters.inner` hands on all that the outer search demands, and the inner answer becomes one of the outer one's `Premises`. A point in time is asked for the document first. A preference that allows only some copies is not handed on, since the document's shard may have none of them.

**Cost.** With a token, the inner search may wait too.

**Test.** The cases of `OneViewTest` that name a liked document.
