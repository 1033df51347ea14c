# A node could go by a catalog that lacked an acknowledged change

**Found by** the [simulation of membership](../membership.md), which checks every 20 ms that no node trusts such a catalog. The three causes are in `SharedCatalog`, which both the old membership and the new stand on. None was seen on real processes.

| Cause | Fix |
|---|---|
| A node that had just joined trusted a read of the catalog for 1.5 s, though it had made that read before the others knew of it. A change in between had waited for nobody | A read gives a lease only if it was made since the node became known |
| A node that was cut off told a change to the few nodes in its old layout, waited out the lease, rejoined meanwhile, and acknowledged. The nodes that had joined while it was away were never told | A change counts as told only if the node knew the members when the last one confirmed |
| An absent member's name had passed to a new process, which confirmed a change for it. The old process was still serving | As for live nodes, a process that may have a twin confirms only for itself |

A fourth was in both memberships. A node that was counted out and in again within one probe, and within its lease, saw no break, and never read the change that had passed it by. Any layout that counts it out now makes it read the catalog.

**Cost.** One more read of the catalog on a node that loses its controller.

**Test.** `FootingTest`, `SubordinateTest` and `ElectionFaultsTest`.
