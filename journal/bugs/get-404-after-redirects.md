# A get through an alias got a 404 after five redirects

**Found by** a review of [the fix for deleted indices behind an alias](alias-loses-index-404.md).

**How it showed.** On a slow store, while an alias was swapped again and again with `remove_index`, 14 of 42 gets with `refresh=true` were told that there was no such index.

**Cause.** With no try left, the last index's own error was passed on. Writes did the same.

**Fix.** Both get a 503 `alias_changed_exception`.

**Cost.** None.

**Test.** `DispatcherTest.aGetThatLosesItsIndexAtEveryTryIsNotToldThatItsNameIsMissing`.
