# A reader could go on with a writer's scroll of hidden fields

**Found by** an independent review of [the earlier fix](hidden-source-shows.md).

**How it showed.** Given the id of a scroll with `hidden_source`, a user with the `read` role got the hidden values.

**Cause.** The role was checked only as the scroll was opened.

**Fix.** The request for a page tells the scroll's home whether its user may write. A refusal does not move the scroll on.

**Cost.** One flag at the end of that message. A node of 0.4.0 neither sends nor reads it.

**Test.** `HiddenSourceTest.onlyAWriterMayGoOnWithAScrollOfTheHiddenSource`.
