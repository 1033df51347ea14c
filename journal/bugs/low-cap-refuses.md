# Under a cap far below the need, replicas refuse searches (open)

**Found by** the project's own simulation of requests.

**How it shows.** Four real nodes with one shard and a steady writer, for 45 s:

| The store's cap, a second | Searches of a replica that were refused |
|---|---|
| 5 | 0 of 594 |
| 3 | 80 of 585 |
| 2 | 303 of 588 |

Twelve nodes that used 41 requests a second answered every search at caps of 27, 18 and 12. At 12 they refused a sixth of the updates, and a write took up to 15 s to show.

**Cause.** The store admits requests as they come. A proof needs a read of the head and then the checkpoint's pack, each of which loses to the writer's log and to other nodes' retries. A copy with no proof must refuse, so no answer is wrong.

**Tried.** [Pacing by refusals](../retries-under-a-low-cap.md) brought it this far. Nothing more was tried. Going lower would take writers that stop altogether for their replicas' sake, and below a request every few seconds for each node no fix is possible.

**Test.** `known-issues/low-cap-refuses.py`.
