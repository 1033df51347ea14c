# One odd text held its shard for minutes

**Found by** an independent test of stress.

**How it showed.** A megabyte of `<?` under `html_strip`, 15 MB of `_` under the default mapping, long runs of alpha under `Greek-Latin`, or names of many prefixes under `beider_morse`. Other writes waited or got 429, and health stayed green.

**Cause.** The meter counted what a step reads and yields, and not what it does in between. Built-in analyzers were not watched as they read at all.

**Fix.** The meter also has a clock of the thread's own time, so a pause or a busy machine refuses nothing. After 5 s a document, query, `_analyze` or highlighted text gets a 400. A replay has no clock, and a rebuild allows 20 s.

A clock helps only where it is read. That is every 256 steps, at each read of the text, every 16 characters that `html_strip` yields, and every 1,024 looks of a transform within one token. The first version missed `uax_url_email` in queries: on underscores it reads one character at a time, which rounded down to no step.

Many texts that are each under the limit did the same. So a batch decides writes for 5 s at most, and the router sends the rest again, behind other writes. Short texts are indexed without being measured, up to an allowance, in which a long run without a space now weighs by its square.

**Cost.** A reading of the wall clock for each write, and at each read of a measured text. The limit depends on the machine, so a text near it may pass on one and not on another. Languages without spaces use up the allowance sooner, after which a batch analyzes its texts twice.

**Tests.** `AnalysisTimeTest`, whose clock moves when it is read, and `WriteMemoryTest.aBatchLeavesForItsNextTurnWhatItHasNoTimeFor`.
