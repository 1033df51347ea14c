# The log could pass its limit by a batch for each shard

**Found by** a full run of the tests, in one run of three.

**How it showed.** Under a stalled load the log passed its limit by 4.3 MB, where the test allows 4 MiB. Nothing was lost.

**Cause.** A primary asked whether the log had room, applied its batch, and only then appended it. Nothing was reserved in between, so every shard that was applying a batch had been let in to the same last piece of room.

**Fix.** `WriterLog.admit` checks and reserves in one step, and a batch counts until it is appended. Waiting for room is part of the same step: with a separate wait, two shards that woke together would both have seen room, and the second would have got a 429. A batch that has added fields now waits too, where it was refused.

It showed again on an overloaded machine, by 4.4 MB. A load that slow does not count as busy, so it could fill the last eighth too, and then add a whole batch. A batch must now fit. It need not find more than an eighth free, or a large one could wait for ever.

What is reserved is the request's size. An update logs the whole document, so batches of small updates to large documents can still reserve too little. The memory budget bounds those.

**Test.** `LogLengthTest` and `ShardQueueTest`. `StalledLoadIT` is unchanged.
