# A stopping node had clients repeat an update by query

**Found by** an independent test of jobs under faults.

**How it showed.** A node got SIGTERM while eight clients waited for `stock += 1` by query. Two got a 503, which says that it is safe to send again. They did, and 800 documents gained two.

**Cause.** A second before it closes, the HTTP server gives every open request a 503. Jobs were meant to answer 500 a second before that. But once another node had taken a job over, its client's thread
slept for two seconds between looks at the bucket. A request that was waiting for the store missed the moment too.

**Fix.** A route can be `unrepeatable`, and then the server's own last answer is a 500. The sleeping thread also wakes when the node stops, so that its answer names the task.

**Test.** `StoppingIT`, for the status.
