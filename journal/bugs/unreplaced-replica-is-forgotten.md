# A writer's merges stopped giving way a minute after its only replica was lost

**Found by** a measurement of merges beside searches.

**How it showed.** A merge that had rested for searches in one run did not in another, whose replica had been gone for four minutes.

**Cause.** The layout drops a replica that no node can replace, and then looks like that of a lone node, whose merges must not rest.

**Fix.** `LostReplicas` remembers which primaries were short of replicas, until they have them again or the index asks for none.

**Cost.** A restarted writer does not remember.

**Tests.** `LostReplicasTest`.
