# `load` missed a cut fraction that was quoted or copied

**Found by** an independent test of searches and loads.

**How it showed.** After `10`, a line with `"10.99"`, or one that reached a new field by `copy_to`, was cut with exit code 0.

**Cause.** `Fractions` noted only JSON numbers, and looked only at the field of their own path.

**Fix.** It notes numbers in quotes too, and looks at every field that a value fills: its own, its targets of `copy_to`, and their subfields. An independent test of that found a sibling: through an alias, an older index with the same field made the cut look like the user's choice. Cuts are now told apart by index.

A second run of the same file exits with 0 and the warning, since the field is then there beforehand. Nothing in a mapping says whether a user chose its type, so that stays.

**Test.** `MisreadingsTest`.
