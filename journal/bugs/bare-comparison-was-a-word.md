# `>5` on a query string's default field was taken for a word

**Found by.** An independent test of the clients.

**How it showed.** `q=>5&df=price` was a 400, and `>=M` on a keyword found nothing.

**Cause.** The parser read `>` and `<` only after a field name.

**Fix.** It also reads them for `default_field`, and when every field is searched. With `fields` they stay words, as in OpenSearch.

**Cost.** None.

**Test.** Cases of `QueryCompilerTest.matches`, which fail without the fix.
