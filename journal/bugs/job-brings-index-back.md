# A job brought a deleted index back, or created one after its end

**Found by** an independent test of jobs under kills and pauses.

**How it showed.** A clone's runner was killed, a client deleted the clone, and the next runner made it again. A rebuild's target came back with its old uuid, whose shards were retired, so the cluster stayed red. A reindex's paused runner woke after the job had been cancelled, and created an index.

**Cause.** Only a job's writes to shards were fenced. A runner took an absent index for one that was never made, and trusted its last look at the job's record for a minute.

**Fix.** `JobFence` wraps every change by which a job creates an index or cancels a rebuild. The change notes the index under the job in the same PUT, and reads the record after the catalog that it replaces. A successor writes the catalog before it ends the job, so a PUT that is still on its way fails. The controller's node clears the notes of ended jobs, and with them the rebuild of a job that was given up, which used to stay for ever.

**What failed.** A mark in the job's record cannot replace the note: it is a second PUT, and the runner may die between the two. Tombstones cannot either, since a clone's failed try leaves the same ones as a deletion.

**Cost.** Two more GETs for each index that a job creates, and one more write of the catalog after such a job and after each takeover. If the store stops answering between those GETs, the node's other changes to the catalog wait up to 5 s. The notes fit the catalog's old format. A runner of release 0.4.0 keeps them, but is not fenced.

**Test.** `model/job-fence.pml`, and in `JobServiceTest`: `aSuccessorDoesNotCreateAgainWhatAClientHasDeleted`, `aReplacedRunnerChangesNoCatalogAndItsSuccessorShutsOutWhatItHasSent` and `aRebuildWhoseJobIsGivenUpIsCancelled`.
