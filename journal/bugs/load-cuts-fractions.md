# `load` cut `10.99` to 10 and exited with 0

**Found by** a review of the manual's caveats.

**How it showed.** After a first line with `"price": 10` the field is a `long`, and `price:>10` misses `10.99`. The command printed a warning and
succeeded, so a script went on to swap its alias.

**Cause.** A new field takes the type of its first value, and a `long` coerces, both as in OpenSearch.

**Fix.** The load exits with 3 and names the line, unless the field was mapped before it began. The field is still a `long`. Mapping it as a `float`
needs the admin role and a look at the whole input first, which a stream does not allow. Rejecting the lines would leave the same index to be made again,
with fewer documents in it.

**Cost.** None.

**Test.** `LoadIT.aLoadThatMapsAFieldSoThatItsOwnFractionsAreCutIsNoSuccess`.
