# Sinks that wait out an outage

## Problem

With Aiven's connector for Kafka Connect, a store outage of 40 s ended the task. Its source shows the rule. It sends a bulk again if the request fails or an item gets a 429, and gives up on any other error of an item.
Sluice held the bulk for 30 s, and then answered 200 with a 503 for each item.

## Options

| Option | Verdict |
|---|---|
| Give such items a 429 | No. That says that nothing was applied, and the log's last upload may yet land |
| Hold the bulk for longer | No. Its 30 s are what lets a primary forget receipts, and some outage is always longer |
| Have the sink time out first | No. It rests on a race of two timers, and an earlier trial that only added retries still met the item's 503 |
| A 503 for the whole if any item has one | No. One lost shard of 400 would have every client repeat every bulk |
| **A 503 for the whole if no item was saved** | Built. A 5xx still means at most once, and the answer keeps its items |

Official clients repeat a 503 by themselves. So a bulk with a script or a generated id keeps its 200.

Settings must do the rest. The connector's five retries last about 3 s, and its buffer gives up after 10. [The recipe](../docs/recipes/kafka.md) raises both.
It also allows one bulk in flight. With more, a write could be retried after the marker of a later delete had expired. We found that by reading, and did not provoke it.

## Tested

`KafkaIT` runs a real broker and Connect worker with the recipe's settings, in about 70 s. The connector is not on Maven Central, so a sink with the same rule stands in.
We built release 4.2.0 from its source, and ran the same test with `-Dkafka.plugins=FOLDER`. Its task failed with the old answer, and went on with the new. No listing differed afterwards.

No other sink was tried.

## What is safe to repeat

That first rule was both too wide and too narrow. It gave a 503 to conditional writes, whose unseen retry is [told of a conflict with itself](bugs/unseen-retry-doubles-a-write.md). And a bulk with both a saved item and a 503 still ended the task. One bulk in flight [did not protect deletes](bugs/kafka-recipe-loses-deletes.md) either.

| Option for such a bulk | Verdict |
|---|---|
| A 429 for items that were certainly not saved | No. The batch that was on its way is in doubt, and that is the usual case |
| A 503 for the whole if its writes are plain | No. Every feed would write its healthy shards' items again, over whatever came between |
| **A 503 for the whole if all have external versions** | Built. The repeat applies nothing twice, and a 409 tells such a feed nothing false |

We first judged each item alone. But a plain write that is followed by a versioned one of its id is harmful as a pair, since only the first is applied again. So a request in doubt must be all plain or all versioned.

A single write has no 200 to keep. A 409 or 429 would say that it was not applied, and the official clients repeat 502, 503 and 504, so an unsafe one gets a 500. A broken connection is still repeated, which no status can prevent.

The high-level Java client reads nothing but `error` and `status` in a failure's body, so it [could not read a bulk's 503](bugs/high-level-client-cannot-read-503.md).
