# An update with large `params` outlived its node, or held up other writes

**Found by** an independent test of [an earlier fix](large-params-slow-a-job.md).

| How it showed | Cause | Fix |
|---|---|---|
| A waiting update of 1,000 matches with 34 KB of parameters wrote long after its node was killed | A bulk counted the script for each item, so the request became a stored job | The router counts a job's script once for each batch, and the request stays a bulk |
| Plain writes to the shard each waited 3 s | A batch now had thousands of writes, but some scripts still have their parameters parsed for each. A field named `catchy` passed for a `catch` | A job's turn ends once it has parsed 16 MB. Only the whole word counts |

**Cost.** The rest of such a batch is sent again for each turn.

**Test.** `LargeParametersTest`.
