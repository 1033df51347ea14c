# A second region that follows the bucket

**State:** a design, checked by two models. No code follows it yet.

**The problem.** The loss of the bucket's region ends the shop. The only standby is a copied snapshot, which cannot be refreshed while it serves. A far cluster should pull finished segments, index nothing, keep P2 to P5, and be able to take over: losing nothing by plan, and a known set of writes by force.

## Following

A follower is an ordinary cluster with its own bucket. Each followed shard has an *importer* in place of a primary. It has a term, a head and seals like any primary, so the follower's own failovers, replicas and cleanup need nothing new.

1. The importer reads the leader's owner record and head, and takes the shard's checkpoint if that is later than its own.
2. It copies the files that its bucket lacks. If one is gone, it starts again from the newest checkpoint and keeps what it has.
3. It publishes a checkpoint of its own, which notes the leader's checkpoint that it stands for.
4. Apart from that, it copies the leader's log slots **in order**, and stops at a seal. At a missing slot it reads the head, which says whether that was trimmed.

Packs and slots belong to a writer and not to a shard, so one importer must copy each for all the shards that it follows there. Otherwise bytes would cross once for each shard, and requests would grow with shards.

| Question | Options | Chosen, and why |
|---|---|---|
| Who copies? | The store's own replication; the leader; the follower | The follower. A store's replication reorders objects. With slots out of order, the model's promotion replays a record from behind the leader's seal, which the leader's own failover had dropped (`BREAK_SLOTS_COPIED_OUT_OF_ORDER`). A leader that pushed would be slowed by a dead follower |
| May files be fetched before the leader's head names them? | | Fetched, yes. Applied, no: the pack may be a deposed primary's (`BREAK_PACK_APPLIED_BEFORE_ITS_HEAD`) |
| How does a replica know that it is under 10 s behind the leader? | The importer writes its lag into its head; the replica asks the importer; the replica reads the leader's head itself | It reads both heads itself. A lag in a head says nothing about how old that head is, without clocks that agree. Asking the importer is safe, but stops idle shards during the follower's failovers. The read is the existing proof against another bucket. It costs the leader's store one small request every 3 s for each follower node and followed writer |
| Is the leader's head enough? | | No. After a promotion the old head never changes again, and would prove an old checkpoint for ever (`BREAK_NO_PROOF_FROM_OWN_BUCKET`) |
| What do pins protect? | | Only progress. The model's leader deletes an old checkpoint at any moment, and the promises hold. So a pin may expire by a rough clock, and needs no race with the cleaner to be decided |

## Changing the lead

The owner record gains a role (leads, follows or fenced) and an *epoch*, which counts changes of the lead. Each region uses epochs of its own parity, since two promotions that cannot see each other would otherwise tie (`BREAK_EPOCHS_CAN_TIE`).

**By plan,** the follower does a takeover in the leader's bucket whose new owner is nobody: it seals the head, seals the log, and replaces the owner record by `If-Match`. Only then does it copy the rest, seal its own importer, and lead. That needs none of the leader's nodes. A failover there that races with it wins or loses the same condition, and no failover may claim a fenced shard. The seals also cost the other shards of that writer a failover, so the product should first ask a live primary to release the shard, as a planned move does.

**By force,** it seals its own importer, replays the slots that it has copied for as long as their sequence numbers follow on, and leads. That is always a prefix of the leader's history. When the link is back, the leader of the later epoch fences the other in the same way.

**What was left behind.** The old leader does not know of a forced promotion. It goes on trimming its log and forgetting deletes, and the follower's pin expires. So its log cannot be what keeps those writes.

| Option | Verdict |
|---|---|
| The leader keeps its log from the follower's last position, with no expiry | A dead follower fills the leader's bucket |
| It keeps it until the pin expires | The export is exact only if the link returns in time |
| **Export the difference between the old leader's last state and the state from which the new one began** | Chosen. The new leader pins that state in its own bucket. Documents with later sequence numbers were written, and ids that are gone were deleted. It gives each document's last write and not every one |

A fenced shard keeps its checkpoint and sealed log with no expiry (`BREAK_FENCED_LOG_EXPIRES`), and follows only once that difference is empty or exported (`BREAK_FOLLOWS_BEFORE_EXPORT`). A region promotes by plan only while it follows the other's present epoch. Otherwise a switch back that begins halfway through the switch there loses writes (`BREAK_PROMOTION_OF_ANY_REGION`).

## What the models cover

| Model | Bounds | States | Rules that each fail a check when removed |
|---|---|---|---|
| `region-follow.pml` | Three writes, a failover on each side, cleanup at any moment, one forced promotion | 547,000 | 9 |
| `region-promote.pml` | Three writes, two promotions of either kind from either side, one failover | 550,000 | 8 |

With three promotions the second model also holds, in 4.0 million states. A switch there and back with writes on both sides is reachable, as an assertion that denied it showed.

**A wrong start.** The first model ran its three parts at once: the copying of slots, the second importer and the replica. It was stopped at 33 million states. They share nothing but what they read, so each now runs beside the leader and the first importer alone.

**Not modelled.**

- The catalog: mappings, aliases, patterns and a rebuild's switch. A definition must be in the follower's bucket before a checkpoint that needs it, and a planned switch must fence the leader's catalog entry before its shards.
- Several shards. An index's promotion is many fences, so it must be a job that resumes, and a forced one cuts each shard at its own point.
- Staleness counted from the acknowledgment, which the follower's proofs must take over from the leader's.
- File names and `_primary_term`. The old leader may raise its terms while it is cut off, so a new leader's terms must begin above any that the old one can reach, as by putting the epoch in their high bits.
- Sequence numbers of writes that were left behind are given again, so a token that names one proves nothing.
- That a fenced index refuses searches until it follows. Its head never changes again, so its proofs would otherwise hold for ever.
