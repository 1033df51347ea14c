# `terms_set` refused a stored script

**Found by** an independent test of reports.

**How it showed.** A `minimum_should_match_script` with an `id` got a 400.

**Cause.** The walk that fills in stored scripts looked only for the key `script`.

**Fix.** It knows this key too, which is the only other one that holds a script.

**Cost.** None.

**Test.** `StoredScriptUsesTest`.
