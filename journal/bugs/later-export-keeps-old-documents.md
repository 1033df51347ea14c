# A later export did not replace all of an earlier one

**Found by** an independent test of the operator's tools.

**How it showed.** With `--version-field _version`, as the manual advised, a load skipped the items that had been deleted and made again between two exports.

**Cause.** A version that the index counts starts again after a delete, so it cannot rank two exports.

**Fix.** The manual and the command's hint give `--no-keep-existing`. That option used to drop an export's versions. It now stores each, and writes without one where the index has a higher. `--version-field` stays as it is, since a migration needs it to yield to a feed.

**Cost.** A second write for each line whose version has started again.

**Test.** `LoadIT.aLaterExportReplacesAnEarlierOneWhateverItsVersions`.
