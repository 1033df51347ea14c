# A job reported success though its alias had moved under it

**Found by** an independent test of jobs beside rebuilds.

**How it showed.** A throttled deletion through an alias answered 200 with 190 of its 200 matches left, after a switch and the deletion of the old index. A reindex from the alias went on reading the old index, and copied 90 deleted documents and 100 old prices.

**Cause.** The matches of a deleted index were taken to be gone with it, before anything looked at the alias. A reindex checked only the alias that it wrote to.

**Fix.** `Whereabouts` judges a job's names for every kind of job. A deleted index's matches are gone only if the names have not come to lead to another index that may have them. That also holds while the matches are listed, and for a job that runs as one bulk. A reindex checks its source's alias after each round's reads. After a rebuild's switch the job [goes on in the target](switch-strands-job.md), and after any other move it fails.

**Cost.** A reindex now stops if its source's alias is moved by hand, as the manual always said.

**Test.** `JobsIT.jobsFailIfTheirAliasIsMovedToAnotherIndex`.
