# One key that could not be deleted or read stopped all cleanup

**Found by** an independent review of the code.

**How it showed.** A refused delete of one definition kept every deleted index in the bucket. A damaged list of borrowed objects did the same, with health green.

**Cause.** Only a few whole steps were kept apart. Within a step, or in one that was called bare, a request was retried for ever and damage ended the step.

**Fix.** Two mechanisms serve all cleanup. `Chores` runs each step, and each writer, shard, index, snapshot and upload within it, under a key of its own: one that hangs is left running and is skipped until it ends, and damage that one meets twice is named in health.
`Deletions` sets a failing batch aside and halves it until the bad keys stand alone. An unreadable list of borrowed objects keeps only its lenders' objects. An unreadable snapshot still keeps the objects of every shard, since nothing else says what it pins; health names it, and deleting it ends that.

Giving up on a request after a few tries was simpler, but health would then show the failure only now and then, and for a round after it had ended.

**Cost.** A writer deletes its log and packs in one request and its shards' objects in another.

**Test.** `StuckWorkTest.aKeyThatCannotBeDeletedOrReadKeepsNoOtherShardsGarbage`.
