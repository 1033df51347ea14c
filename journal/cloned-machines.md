# Cloned machines

Can a node on a clone of a machine's memory be kept from serving beside its original, while a true restart still serves within 10 s?

## The problem

A restart in the same folder waits for no lease, since it holds the lock that its predecessor held. A clone of the machine's memory has the same boot id and lock. With [the same host](bugs/memory-clone-passes-for-a-restart.md) in its address, a node started there took a lone node's place at once. `ClonedMachineTest` showed both serving, and each could then acknowledge a refresh or an alias's move that the other did not know of. Each also took the other for its own dead predecessor, so nothing settled which of them should stay.

There are four cases, and they had been treated as one.

| The clone was made | And | Now |
|---|---|---|
| Before the original's present run, as from a template | A node is started on it | It waits like any other machine. This rests on leases, and holds under any fault |
| While the original ran | That process is ended on the clone, and a node is started | The original stops first, if it can read the roll within a second |
| While the original ran | The same, while the store fails or throttles the original | Open: both serve until the original reads the roll, or its leases end after about 15 s |
| While the original ran | The process runs on in the clone | Both serve until one of them next writes the roll, which is within 30 s. The other then stops |

## The options

| Option | Why, or why not |
|---|---|
| Trust no restart | Each restart of a lone node would take about 22 s |
| Give a lone node a lease of about 4 s, and wait it out | Sound, and within the target. But its searches would stop after 4 s of a store outage, where 10 s are promised |
| Serve at once, but acknowledge no refresh or change of the catalog for 15 s | Sound. But every restart of a laptop's cluster would hold `refresh=true` and each new index that long, and the fourth case would stay |
| Compare the boot's instant with the store's `Date`, or hash the machine's addresses | Guesses. A fork of a live machine pauses it for under a second, and a restarted container gets new addresses |
| Have a lone node write a fresh random number to the roll every few seconds | It would bound the fourth case to one lease, if the kernel reseeds after a clone. An idle node would make 1.5 writes a second for ever |
| **Have a lone node write the roll's next version every 30 s** | [Chosen later](bugs/running-clone-serves-for-ever.md), for the fourth case. It needs no random number |
| **List the folder's runs** | Chosen, for the first case. It costs one small file, and a field of the registration |
| **Move the wait from before the bid to after it** | Chosen, for the second case |

A restarted lone node used to wait 2 s for other nodes to speak, though it has none, and then bid. It now bids at once, and waits those 2 s afterwards. A lone node reads the roll every second instead of every four, so a living original sees the bid in that time. Only a clone can hold the same lock, so the original ends its leases and exits.

We also considered letting the clone give way, by a mark that the original removes. That is kinder to the original. But an original that is slow would still have to notice and stop, so it would have been a second mechanism.

## Why the last two cases stay

In the third, the clone sees exactly what a true restart sees: its own folder, and a roll that nobody touches. The original sees exactly an outage of the store. No message passes between them, so each must do what it does in that ordinary case. The original answers for 10 s of an outage. A restart serves within 10 s of its start and waits for no lease, so it acknowledges a refresh about 6 s after its start. The outage can begin as late as the clone's bid, 2 s before that. The original then answers without that refresh for 8 s. So whatever the protocol, one of three promises must go: the outage's 10 s, the restart that waits for nothing, or the refresh. Each of the two sound options gives up one of the first two for every lone node, to mend a case that takes a clone of memory and a fault of the store together.

In the fourth, the clone has every lease that the original had, and no message need pass before it answers. Only a request to the store for each search could prevent that, so it can only be cut short. Writes stay safe in both cases, since they rest on the log's conditional writes. What can go wrong is a search that misses a refresh or an alias's move.

## What it costs

| From a lone node's kill and restart until it serves | Before | Now |
|---|---|---|
| In the simulator, 20 seeds | 5.3 to 5.7 s | 5.7 to 5.9 s |
| A real process with 20,000 documents, on busy cores, two runs | 7.4 and 7.6 s | 7.0 and 8.4 s |

An idle lone node makes two reads a second for the roll, where it made one every two seconds. It goes back to that while the store throttles. A folder in which 0.5.0 has run since the last start of this release lacks that run, so its next start waits as after a reboot. Other nodes are told of the list only at feature level 3.

`model/clone.pml` fails without any one of the three rules. Without the fix, 22 cases of `ClonedMachineTest` fail. One more shows the third case.
