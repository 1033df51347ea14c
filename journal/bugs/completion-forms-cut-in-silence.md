# A completion's last forms were dropped in silence

**Found by** an independent test of searches, as what [an earlier fix](completion-misses-own-prefix.md) left.

**How it showed.** An input of fourteen words with two spellings each was acknowledged, and then not suggested for some of its own prefixes. A prefix with so many forms was searched in only some of them.

**Cause.** The forms double with each word, and were cut at 10,000, or when the document's 4 MB were used up.

**Fix.** The parser lists the inputs that it cut, and a primary refuses a client's write that brings a new one, before it changes the mapping. Refusing in the parser would stop replays, [as a limit once did](old-completion-stops-shard.md). A rebuild's copy passes, and so does an update that keeps such an input. Such a prefix gets a 400.

**Cost.** OpenSearch and 0.4.0 take these documents and prefixes. `_reindex` and `sluice load` count as new input. Stored documents keep only the forms that fit, and an update parses them twice.

**Test.** `CompletionFormsTest`, and `CopyRulesTest.aCompletionWithTooManyFormsIsRefusedOnlyAsNewInput`.
