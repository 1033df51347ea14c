# Why a full node left cores idle

## The problem

On [32 machines](the-peak.md) of eight cores, nodes with 100 to 400 searches waiting used 6.2 to 6.6 cores, stolen time included. The entrances were refusing searches for them meanwhile. So a fifth of the weakest group's capacity was lost, and that group is everyone's limit.

## Two wrong guesses

**The refusals oscillate.** Half of those nodes' searches had hardly waited, which looked like a queue that empties and fills. But it never was empty: [some callers passed the others](bugs/equal-callers-wait-unequally.md).

**The kernel stacks threads.** Search threads were ready and without a core for about as long as they ran. So we bound each to a core, from outside, in a saturated cluster. Its nodes stayed at 6.0 to 6.8 cores, and it answered 11,230 and 10,550 searches a second against 11,870 and 10,970 before and after.

## The cause

A flight recording of one full node had every wait for a monitor of over 0.1 ms, for 20 s. Its eight turns come to 160 s.

| Seconds blocked | Before | After, on a node at 6 cores |
|---|---|---|
| Search threads, for the load meter's lock | 26.8, in 4,345 waits | 0 |
| Network threads, for that lock | 27.9, in 4,643 | 0 |
| Search threads, for the scheduler's lock | 2.0 | 8.9, in 3,864 |
| Network threads, for that lock | 1.3 | 9.3, in 3,674 |

Each call took the meter's lock for its quote and again for its answer, and the scheduler's inside it. The work under them is microseconds. But a search thread has a low priority, so now and then it loses its core while it has one. Every other thread then comes to that lock within a millisecond or two. A monitor wakes its waiters one at a time, and each must first get a core, so the mean wait was 6 ms.

Nodes of one core, on which the last measurements were made, cannot show this.

## The change

The scheduler now publishes its quotes and levels with each change, and everything else reads them without a lock. A job takes the scheduler's lock twice, to come and to end, where it took a lock six times.

**Keeping the quotes for 1 ms cost more than we thought it could.** It spares work under the lock. But 300 simulated nodes without a zone then answered 89 and 90% of whole-catalog searches on two seeds, and all without it. We do not know whether that is the age or chance, so quotes are kept only while heavy callers make them dear.

## Spare turns

Full nodes still used only 6.7 to 7.0 cores. So one cluster switched between three ways, three times in turn, for 20 s each. It was sent 15,450 whole-catalog searches a second and 7,280 routed ones. [The patch](patches/turns-and-cores.patch) has the switches.

| | Answered a second | Their p99, ms | The fullest node's cores |
|---|---|---|---|
| Eight searches at once | 14,408; 15,215; 14,412 | 371; 385; 451 | 7.1; 6.9; 6.8 |
| **Eleven** | All | 252; 208; 268 | 7.2; 7.0; 7.0 |
| Eight, each bound to a core of its own | All | 322; 248; 332 | 7.4; 7.4; 7.3 |

Both answered all that was sent, so each gains 5% or more. We kept the spare turns. They also cover a search that waits for the disk, and they need to know nothing of the machine. Binding is wrong in a container that has a quota and no cores of its own, and where several nodes share a machine.

A node gets three for every eight processors. Smaller nodes get none, since we measured none. Long searches get none either, since those are to end [one after another](slow-crowds.md).

## What stands in the way

- The scheduler's lock has part of the convoy now. Taking jobs in through a queue without a lock would halve its use.
- These machines' kernel packs threads onto few cores, to spare the host. Other kernels may leave less idle.
- On a node whose caches had no room for its two shards, search threads waited 19 s of 160 for the lock of `Extents`, which the cleaner also takes for each block that it frees.
