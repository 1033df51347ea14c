# A replica on a disk that failed its reads was never built elsewhere

**Found by** an independent record of the core under faults.

**How it showed.** Reads of one node's shard files failed while writes worked, and the index took three writes a second. After 90 s the shard still had no replica, though a healthy node was free. The copy had dropped 48 files as damaged.

**Cause.** The audit takes an unreadable file for a damaged one and has the copy reopened, here every 2 s. The new copy counted its failures from zero, so the controller never saw 5 s of failure, nor 60 s without a change.

**Fix.** A reopened copy inherits its failures, and only a checkpoint that it applies clears them. The controller's timer also runs on while a failed copy is closing and so is in no status. A copy that closes to free its own stale view still starts afresh, since that may cure a full disk.

**Cost.** A copy that failed three times, and needs over 5 s to catch up once its disk works again, is built elsewhere even if it was reopened meanwhile.

**Test.** `StuckWorkTest.aCopyThatIsReopenedForDamageGoesOnReportingItsDiskUntilThatWorks` and `CopyHealthTest`.
