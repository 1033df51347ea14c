# The Kafka recipe brought deleted listings back, and doubled routed ones

**Found by** an independent test that followed the manual to the letter, with the real connector.

| How it showed | Cause | Fix |
|---|---|---|
| Listings that were deleted during an outage came back after it, for good | Connect cannot stop a task that waits for its bulk. After a restart or a rebalance the old task slept on, and sent older writes when their deletes had been forgotten, after a minute | The recipe creates its index, with `gc_deletes` of 7 days. By the connector's source, a replaced task lingers for three flushes of a day at most |
| Each change doubled its listing, and deletes missed | The recipe fed the storefront's index, which is routed by seller, with no routing | It has its own index, and says how to feed a routed one. The storefront's mapping requires routing, so a write without it fails |
| A bulk with a saved item and a 503 ended the task | Only a bulk that had achieved nothing failed as a whole | So does one whose items all have external versions |

The first also covers a sink with several bulks in flight. We weighed keeping markers of externally versioned deletes for longer by default. That would refuse, for days, a feed that starts its versions again, which OpenSearch accepts after a minute.

**Cost.** A week of markers, which are stored with the shard. While one shard is down, a client of versioned bulks repeats them whole.

**Test.** `KafkaIT` checks the recipe's index against its timeouts, and `RepeatsTest` the statuses.
