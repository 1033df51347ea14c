# A slow takeover's seal stayed in the bucket for good

**Found by** `sluice check`, with stuttering nodes.

**How it showed.** `bucket_is_clean` failed on one object. A log was sealed at slot 346, cleanup noted that end and deleted the slots before it, and 1.1 s later a slow second takeover stored a seal at 338.

**Cause.** The janitor took every object of a seal's size for permanent. `model/takeover.pml` deletes all but the noted one, so the code had left the model.

**Fix.** Only a writer's last seal is permanent by the listing alone. Any other makes the janitor read the head, and goes unless the head names it. We first meant to keep only the one that the head names. But the empty head that replaces a damaged one names slot 0, and the seal that stops the writer would have gone.

Such a seal misleads no reader. A slot is freed only once the head has the log's end and every shard in it has settled under a later term. So nobody looks for that end again, and a takeover that meets the early seal loses its write of the owner record. The model has these schedules.

**Cost.** None.

**Test.** `JanitorTest.aSealThatASlowTakeoverLeftInARemovedLogIsDeleted` and `theSealThatStopsTheWriterStaysWhateverTheHeadSays`.
