# A new importer refused searches until its leader's next refresh

**Found by** the fixer of freshness, as the price of dating unpublished writes safely.

**How it showed.** With a refresh interval of 30 s, a follower that was resumed or restarted refused searches for up to that long.

**Cause.** A copy cannot tell the age of the writes that it finds in the log at its start. In its own region it asks their writer. An importer reaches only the bucket.

**Fix.** It calls for a refresh through one key in that bucket. A writer reads the key once a second, and only while a followed shard has writes whose refresh may be far off. To refresh followed indices every few seconds would have overruled the setting at all times. To hand the dates from one importer to the next would not have helped after a pause or a restart. A key for each shard would have cost a request for each.

**Cost.** That request, and one early refresh of each such shard for each call. The follower still refuses until that refresh arrives. A primary that has never been followed must first read of the follower in its catalog, which takes up to 10 s, and one of an earlier release hears no call.

**Test.** `RegionRecoveryTest.anImporterThatStartsBehindUnpublishedWritesHasTheLeaderRefresh`.
