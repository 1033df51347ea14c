# Settings copied from OpenSearch were refused, so elasticdump built the wrong index

**Found by** running elasticdump.

**How it showed.** Every OpenSearch index has `replication.type: DOCUMENT`. elasticdump hid the 400, and the next one for the missing analyzer, and loaded the data under a dynamic mapping.

**Cause.** A setting was refused unless Sluice acted on it. That is right only for those that can change an answer.

**Fix.** `CopiedSettings` sorts the others into those that describe the original, which are dropped, and hints. They come from what OpenSearch 3.5 shows for plain, cloned, shrunk, split, restored, closed and blocked indices, and from its list of defaults. Three more things stood in the way:

- `verified_before_close` is also how Sluice marks a closed index, so keeping it would have created one.
- `codec` and `codec.compression_level` are both set, and a tree of settings had no room for that.
- An index with `blocks.read_only` refused the aliases of its own creation.

With elasticdump, an index of 2,000 documents with three custom analyzers then had OpenSearch's mapping, and five queries gave the same hits, scores and routing keys.

**Cost.** A mistake inside a family of hints, such as `merge.policy.*`, went unnoticed at first. `HintMistakes` now refuses a bad value of a known member, and a name within two letters of one, in any request that gives settings. It takes any other name, since releases and plugins add their own. elasticdump still hides the refusal of what is really unsupported.

**Tests.** `CopiedSettingsTest`, `DocumentsIT.aReadOnlyIndexCanBeCreatedFromWhatAnotherShows`.
