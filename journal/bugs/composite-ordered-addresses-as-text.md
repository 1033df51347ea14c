# A `composite` ordered IP addresses as text

**Found by** the work on [keys of two types](composite-keys-of-two-types.md), which left it open.

**How it showed.** After `0:0:0:0:0:0:0:2` came `::1` again, and 10.0.0.1 came before 9.0.0.1.

**Cause.** An address's doc values are its shortest text, and its keys were compared as any keyword's.

**Fix.** The node that takes the search marks a source if every index that maps its field has it as an `ip` (`AddressSources`). Keys and `after` are then compared as addresses. A shard cannot decide that for itself: beside an index that has a keyword there, two orders would skip keys, and so would shortening `after`.

**Cost.** Old nodes go by text, so the order changes at feature level 4. A program that is paging through addresses at that moment must start again. A body with a `composite` is parsed once more, and each comparison of two addresses parses them.

**Test.** `CompositeKeysTest.addressesComeInTheirOrderHoweverTheyAreSpelled`.
