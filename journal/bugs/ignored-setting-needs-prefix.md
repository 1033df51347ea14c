# A restore kept a setting that it was told to ignore

**Found by** an independent test of the operator's tools.

**How it showed.** `"ignore_index_settings": "blocks.*"` did nothing, and said nothing.

**Cause.** The patterns were matched only against names with `index.`, which `index_settings` in the same request does not need.

**Fix.** They match with or without it.

**Cost.** None.

**Test.** `IndexSettingsTest.aRestoreIgnoresASettingThatIsNamedWithOrWithoutItsPrefix`.
