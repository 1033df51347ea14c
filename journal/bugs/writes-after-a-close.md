# Writes landed after a close, block or alias swap was acknowledged

**Found by** independent tests of answers, of the write path and of the bucket.

**How it showed.** A bulk of 60,000 items was under way when its index was closed. Every item got 201, and a snapshot of the closed
index had 7,641. The same happened to writes held through a failover, to a running `_delete_by_query`, and to writes sent through a
node that woke from a pause with an old alias.

**Cause.** Only the node that took the request looked at the catalog, once. Nothing made the change wait for writes on their way.

**Fix.** Three parts, each of which is needed.
- The primary admits each batch in its turn, by its own catalog. The batch names the aliases that it came through. A refusal goes
  through the usual batch, so that an attempt in doubt gets a receipt and cannot land after the index is reopened. New fields are checked
  inside the catalog's own update. A batch whose alias has changed goes back to its sender, which looks the name up again.
- The acknowledgment sends a barrier to each primary of the indices concerned. That primary learns the catalog, takes a turn, and
  confirms its log. Telling the live nodes is not enough: a primary may count as absent and not yet be sealed.
- A new primary reads the catalog before its first write, since its node may not have been told.

Making each write wait for the sender's version of the catalog was rejected, as any change to any index would then delay writes. The primary
catches up only before it refuses.

**Cost.** Each batch makes a few map look-ups. A takeover reads the catalog once, beside its replay. A close, block or swap takes one
more log interval, and is not acknowledged while a shard has no primary. An item whose alias moves after its new fields were stored gets a 503.

**Test.** `WriteRouterTest` (held writes, changed aliases, the barrier) and `ForbiddenWritesIT`.
