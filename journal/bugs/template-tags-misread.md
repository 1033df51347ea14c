# Three tags of templates were misread

**Found by** independent tests of relevance features, of reports and of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A feature's `{{{brand}}}` searched for `{acme}` | The pattern found two braces inside the three | It is the same tag. A parameter is never escaped there anyway |
| In a section, `{{price.to}}` took the outer value if the element's `price` had no `to` | The whole path was tried in each scope | Only its first part chooses the scope, as Mustache says |
| A null in a list made `{{.}}` the outer scope, and a 400 | The library opens no scope for a null | A stand-in takes its place |

The high-level Java client also got a 400 for every template, since it always sends `"search_pipeline": null`. That key is now passed on to the search.

**Cost.** None.

**Test.** `RankingModelTest.threeBracesAreATagToo`, `SearchTemplateTest.itFillsInAsOpenSearchDoes` and `TemplateSearchTest.aTemplateMayNameAPipelineOrNone`.
