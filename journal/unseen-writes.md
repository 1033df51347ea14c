# The age of a write that was never published

## The problem

A copy answered if its checkpoint had been the latest within 10 s. While a primary cannot publish, an old checkpoint stays the latest. With full disks, searches got a 200 for minutes without 661 acknowledged writes. Failing uploads, a slow failover and a replay that fails do the same.

We first taught the simulator's judge to count from acknowledgments. The release then understated a copy's age in 135 of 200 ordinary schedules, mostly by a second or two.

A copy should refuse 10 s after a write that it lacks was due. Four things made that hard:

- A writer can acknowledge a write and die, so that only its log knows.
- An idle shard must go on answering, though it shares that log with a busy one.
- An idle node may make 0.5 requests a second and makes 0.45. A steady one may make 5 and makes 4.7.
- No clocks may be compared, and a cluster at feature level 2 can store nothing new.

## How a copy can know

Only the last was built. The costs of the others are counted, and not measured.

| Way | Against it |
|---|---|
| Refuse whenever the writer is silent | Idle shards stop in every slow failover |
| Probe the log's next slot with each read of the head | An idle node makes 0.78 requests a second. A steady one reads all ten slots a second as soon as one shard with a long interval holds the log's start back |
| Mark a shard in the head before its first unpublished write is acknowledged | Acknowledgments wait for heads, which are written one after another. It needs a new format |
| Put a summary of all shards into each slot, and search for the last | It needs a new format, and an idle node must still probe |
| **Ask the writer, and read its log when it is silent** | Chosen |

The writer's answer is not in the bucket, so we asked what it could get wrong. It is a statement about the writer's own past, by the only process that can acknowledge in that term, and it is dated from the question on the asker's clock. A delay makes it prove less. Being deposed does not make it false, and the read of the head still rules out a successor. No lease and no failure detector is involved, and with no answer at all the bucket alone decides.

Writes are told apart by sequence number. Our first sketch went by the head's start of the log, but one stuck shard holds that back for all, and an idle shard's last record, long published, would have looked overdue.

## Details that took thought

| Case | Decision |
|---|---|
| An answer says that nothing is unpublished, and the copy has not fetched that checkpoint yet | The checkpoint is itself a write that the copy lacks. Otherwise a copy would serve a minute-old state as fresh just as a stall ends |
| A free slot may have been deleted by cleanup | The head is read after it |
| `refresh_interval` is -1, which a primary treats as 30 s | Never due, since that user has not asked to see the write. That [was wrong](bugs/write-never-due.md), and it is due after 30 s |
| The interval is lowered | The moment at which a copy was last current never goes back, so old writes get their 10 s from the change |
| It is raised | The writer reports the interval under which it took the write. Going by the shortest interval that the copy had seen would have refused for 19 s after each raise to -1 under load |
| A copy opens with no writer to ask, and finds records | Nothing can date them without comparing clocks. It reports 10,000 days. We first chose 100 years, which no search could accept, since durations are capped at 73 |
| The planner hands primaries only to copies that serve | It is told whether a copy has the latest checkpoint. Otherwise a stalled primary could never be replaced by plan |

`model/unseen-writes.pml` has one step of time and ten broken variants. With three slots and the question and the reading as two processes, it ran out of memory at 34 million states. With two slots and one process it has 2.9 million.

### A raise that the writer never reports

We suspected that raising the interval beside a stuck writer of 0.5.0 could hide a write. It could, and beside a dead or paused writer of this release too. A copy that got no answer gave today's interval to the writes that it had not heard of, and under -1 it did not even read the log. The simulator's judge caught all three within 3 s (`OverdueWritesTest`).

| Way | Against it |
|---|---|
| Read the interval from the record's definition | The interval is not in the definition, and changing it makes no new version |
| Put the interval into each record | Only level 3 may store it, and the old writer is the case |
| Keep the shortest interval until the log is read to its end | That reading also meets writes from just after the raise, which a healthy writer keeps for 30 s. Its copies would refuse for 19 s |
| **The same, and ask the primary to publish what was read** | Chosen. Every release takes that request. A healthy writer clears the doubt at once, and a stuck one cannot |

On two real nodes, with a primary of 0.5.0 that could store no pack, the replica used to answer without the write for all 18 s that we watched. Now it refuses after 8 to 10 s. With a healthy primary of 0.5.0 under load, health stayed green through the raise. That was one run of each.

Writes of the first seconds after a raise may so become visible early, but only to the cost of one checkpoint, and only while the writer does not answer questions.

### A copy that never saw the old interval

A copy that started after the raise went by the new interval, and answered without the write. Only -1 was affected. Under any other interval a record that nobody can date is 10,000 days old, and so due already.

| Way | Against it |
|---|---|
| Put the interval into each record | It is right only at level 3, and a writer of 0.5.0 is half of the case |
| The catalog keeps the old interval until each shard has published past the raise | A node of 0.5.0 that stores the raise would keep nothing. Somebody must also watch all shards, and write the catalog again |
| **A copy that starts takes the interval to have been raised from 0 just then** | Chosen. It stores nothing, and the rule for a raise does the rest |

We then looked for other ways to miss an interval, and found three. The simulator's judge caught each before its fix. `model/raised-interval.pml` has the first two.

| The copy | Now |
|---|---|
| Was paused while the interval was lowered and raised again | Ten seconds without a proof count as a start |
| Asked a deposed writer after the raise, which ended its doubt, while the successor had taken a write before it | A new term brings the doubt back, unless the old one was proven since the raise |
| Looked at the interval once a second, and it was short for less than that | It looks at each new catalog |

A lowered interval still binds a copy only once its node has that catalog, as before.

The cost falls on an index with -1 that has unpublished writes, on a copy that has just started, while its writer answers no question. It refuses until those writes are published. That takes one checkpoint beside a healthy writer of 0.5.0, one takeover after a death, and up to 30 s in a second region, which cannot ask the leader to publish. A test used to require that such a copy answers. Its bucket is the same as after a raise, so no rule that stores nothing could pass both.

## What it costs

In the simulator of requests, with 12 nodes and 16 shards, three seeds each:

| | Before | After |
|---|---|---|
| Steady: requests a second for each node | 4.71, 4.70, 4.70 | 4.70, 4.72, 4.71 |
| Idle | 0.45, 0.45, 0.45 | 0.45, 0.45, 0.45 |
| Acknowledgment p99, ms | 228, 224, 226 | 218, 219, 222 |
| Freshness p99, s | 1.120, 1.110, 1.116 | 1.109, 1.108, 1.120 |
| A zone lost, or the cap halved: samples of a refusing replica | 0 | 0 |

Each node also makes one call a second to each writer that it follows.

On four real nodes, of which one replica ran this code and the rest 0.5.0, in one run: the new node had to read the log, and made 3.0 requests a second beside 1.7 and 2.2 for the old replicas. It refused none of 112 searches. The writer was then killed while no node could store a pack. The busy index refused after 8.4 s on the new node and still answered 200 on an old one. The idle index answered all of 122 searches.

A shard that has taken a write now stops answering about 11 s into any stall of publishing, where it used to answer without that write. That includes a shard with a damaged log slot, until the slot is mended or given up.

## Under a cap far below the need

This was the cost that we had not foreseen. At a quarter of the requests that a cluster needs, the release refused nothing, but its answers lacked writes for up to 16 s. Publishing and fetching now share 11 s, of which fetching alone had 10.

We guessed that the refreshes which a writer leaves out were the cause, and limiting those helped little. Traces showed packs and heads waiting for 6 s behind slots. The rows are for four nodes at 4.5 requests a second, for 120 s:

| Design | Seeds with a refusal | Worst freshness: mean of the seeds, s | Longest gap between acknowledgments: mean, s |
|---|---|---|---|
| The release, which answered | 0 of 72 | 10.6 | 5.7 |
| Refusing, with no other change | 12 of 24 | 11.1 | 5.6 |
| A refresh is put off by 2 s at most | 9 of 16 | 11.0 | 5.5 |
| A capture follows each acknowledgment at once | 10 of 16 | 11.2 | 6.1 |
| A writer no longer spaces its writes for a starved copy, and stretches its log further | 14 of 16 | 14.6 | 8.4 |
| A copy asks for room once a write is 5 s overdue | 5 of 24 | 9.9 | 5.3 |
| A slot waits for a checkpoint that is on its way | 1 of 24 | 8.6 | 8.0 |
| That wait, for 4 s at most, and the limit of 2 s | 9 of 72 | 8.9 | 8.0 |

We first stopped at the last row, and let `GrowthTest` allow a few refusals. That was wrong: the test stood for the promise that writers give way so that searches go on. It allows none again.

### Acknowledgments wait for their checkpoint

A write's time runs from its acknowledgment. So while the store throttles a node, its writer acknowledges a write only once a checkpoint has it, and fetching has the 11 s to itself (`HeldWrites`). The question was when to begin:

| Writes are held | Seeds with a refusal | Worst freshness: mean, s |
|---|---|---|
| Never | 8 of 96 | 8.8 |
| Once the log's interval has stretched | 4 of 200 | 6.4 |
| The same, and slots do not wait for checkpoints | 3 of 96 | 7.6 |
| The same as the second, and refreshes are put off without limit | 2 of 96 | 6.5 |
| Also once a fifth of recent requests were refused | 3 of 104 | 6.3 |
| From the first 503 | 1 of 104 | 5.0 |
| From the second burst of 503s | 0 of 300 | 5.4 |
| **From the third** | 2 of 200 | 5.9 |

Of the four seeds in the second row, two refused 11 s after the cap fell, so for writes from before the holding began. In the other two a proof lapsed, which holding does not address. Holding from the first 503 would delay writes after each stray refusal.

The second burst is better here, but it failed `GrowthTest`'s limit of 10 s without writes in a failover at half the need. Of 24 seeds, that gap was over 10 s in none without holding, in 3 from the second burst, the test's seed among them, and in 1 from the third. Their means are 7.1, 7.3 and 7.3 s, so the two rules may differ there only by chance. The chosen one's refusals were 22 of 864,000 samples.

We expected to delete the two earlier measures. The second row had no refusal in its first 96 seeds, and without either measure it had some. Without the slots' wait, four times as many writes also got a 429. So both stay.

| Case | Decision |
|---|---|
| A copy skips the slots that the writer has answered for, and the writer acknowledges a held write and dies | The answer stops at the first slot with a held write. `BREAK_HELD_SLOTS_SKIPPED` shows the miss |
| A retry finds its receipt, or an update changes nothing | That answer acknowledges the held write, so it waits too. A get does not |
| The checkpoint is stuck | The write is acknowledged after 8 s, and then counts as any other |
| A write comes in a primary's first second | It has waited for the takeover, and is not held |
| The term ends | Held writes are acknowledged, since the log has them |
| The refresh interval is over 2 s, or -1 | Nothing is held |
| The throttling ends | The shard's next write or checkpoint releases all |

With bulks added to the traffic, 24 seeds have 103,680 samples. The p99 is that of the worse minute, as a mean of the seeds:

| Cap | Refusals before | After | Acknowledgment p99 before, s | After |
|---|---|---|---|---|
| Half the need | 0 | 0 | 2.6 | 3.2 |
| A quarter | 54, in 4 seeds | 0 | 8.7 | 9.2 |
| A sixth | 5,823, in all seeds | 556, in 20 seeds | 17.1 | 18.1 |

Writes that got a 429 rose from 538 to 959 at a quarter, and fell from 96,000 to 82,000 at a sixth. There the release refused 0.16% of the samples and answered up to 22 s late, and we refuse 0.5%.

With no throttling the simulator's acknowledgments take exactly what they did. After a second in which nearly all requests are refused, the p99 of the next 4 s is 2.0 s, where it was 1.4, and it is normal from then on. After three such seconds it is 3.9 s for 3.5, then 1.1 s for 0.5, and as before after 8 s.
