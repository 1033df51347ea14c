# `load` stored a bulk file as documents, and part numbers as dates, and exited with 0

**Found by** an independent test with files as people save them.

**How it showed.** A `_bulk` file with a blank first line loaded its actions as documents. `4711-01` became a month, and a look-up found every part that starts so. `4006381333931.0` became a float, which it shares with a quarter of a million other codes.

**Cause.** The command looked for another kind of file only on line 1. And of all the ways in which a guessed type misreads a value, it knew [only cut fractions](load-cuts-fractions.md).

**Fix.** `InputKind` looks for bulk actions and whole answers on every line, and for arrays and indented JSON until the first document. It also knows one object around a list. That first went by 13 names for paging, and an independent test loaded Stripe's, Google's and OData's pages, GeoJSON and pandas' columns as one document each. So ten or more records in a lone object now suffice. A file of a single order was refused too at first. It is told from a page by a `total` with a fraction, or a `status` that does not mean success. A real date in 1265 exits with 3, which is loud, and cannot be told from the mistake. `Misreadings` notes how each path's values are spelled, and compares that with the types that the fields got.

The hard part is to raise no false alarm, since exit code 3 stops a script.

| Tempting rule | Why not | Rule |
|---|---|---|
| Any digit that a float loses | Every latitude, and `0.30000000000000004` | An error of half a hundredth, where the float does not print as the value |
| Any month in a date field | A column of months is read rightly | A year outside 1400 to 2199, bar `9999-12-31` and its like; or months among days |
| Any number in a text field | Sizes are `M` and `42` | Only if the field has no real word, as after a first `N/A` |
| Prices in quotes, and `05/01/2024` | They are kept as given, and may be versions | Pointed out, with exit code 0 |

The command does not choose a better type itself, for the reasons in [loading in order](../loading-in-order.md). A small whole number with `.0` is a float and raises nothing: it is kept exactly, and cannot be told from a price.

**Cost.** A script that loads such values with no mapping now gets exit code 3. With 150,000 lines of seven fields, on three cores shared with one node, three runs each in turn loaded 12,300, 15,300 and 15,200 lines a second, against 11,900, 14,900 and 14,800 with 0.3.0's command. The command took 3 to 5% more CPU in two pairs, and 4% less in one.

**Tests.** `InputKindTest`, `MisreadingsTest`, `LoadIT.aLoadThatMapsCodesAsDatesOrFloatsIsNoSuccess`.
