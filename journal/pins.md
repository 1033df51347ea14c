# One pin record

**The problem.** A review of the design found five ways in which an object outlived its checkpoints: a snapshot's list, a restored shard's borrowed list, the scope of a job under way, the history's keeper, and a rewind's hold on definitions. Each had a filter of its own, and none could keep a pack or a log slot. A [second region](second-region.md) needs to keep both, for a limited time, and would have added a sixth.

**The design.** A `Pin` is a holder, objects and an optional expiry. `Pin.unpinned` is the only code that takes pinned keys out of garbage. `CatalogPins` reads a catalog as pins, `HistoryKeeper.pin` gives the history's, and `Pins` keeps only the order of the reads and the caches of lists. A writer's retention of its copies' checkpoints still says what is garbage in the first place.

| Question | Options | Chosen, and why |
|---|---|---|
| Are snapshots, jobs and loans stored as pins? | Convert them at level 3; derive pins from them | Derive. Level 2 must write the old records anyway, so a conversion would leave two stored forms and two sets of rules. A derived pin cannot disagree with its holder, and `snapshots.pml` needs no new step |
| Where is any other pin stored? | An object for each; the catalog | The catalog, as a critical tagged field. Objects would cost each cleaner a listing in each round, even with no pins. The price is a catalog write for each renewal, so lifetimes should be minutes and pins should name ranges |
| How does a writer learn of pins on packs and slots? | Read the catalog after finding the garbage; use the catalog that the node has | The one that it has. Every writer that takes writes has such garbage in every round, so a read would add one request for each node every 30 s. The second region's model lets the leader delete at any moment, so these pins need not win a race |
| Who judges expiry? | Each cleaner; the controller, by removing the pin | The controller. A writer's cleaner starts anew with each writer, and would have to watch each pin anew. Something must remove the record in any case. With no controller a pin lasts longer, which is the safe side |
| Is the history's pin pooled with the catalog's? | One call with all pins; the history's first | The history's first. It must be taken at the same instant as the garbage, and a shard whose garbage is all in its history would otherwise read the catalog in every round |
| How are objects named? | Keys alone; a few selectors | Selectors. A job does not know its keys yet, a follower wants slots that are not written yet, and 500 snapshots fit in memory only as hashes. One numeric range serves slots, packs, terms and definitions |

These options were weighed and not built, so the request counts are by reasoning. The change adds no call to the store except the catalog write that removes an expired pin.

**A wrong guess.** It should have deleted as much as it added. It did not: the five filters were short, and the record, its seven selectors, its storage and its expiry add about 250 lines of product code.

**Left as it was.**

- The sweep of `snapshots/` asks only whether the catalog lists the snapshot, and unfinished uploads are aborted without asking pins. No holder reads either.
- A history keeps its writer's log through the head, as part of the base rule.
- A pin on log slots keeps the objects, but the head's start of the log still moves on. A follower must try the slot before it believes the head.
- Pinned slots and packs do not count in the cleanup backlog, and nothing shows stored pins to an operator. The first holder must add that, and a bound on their number.

**Tests.** `CatalogPinsTest` checks what each holder keeps when no list can be read, and that level 2 refuses a stored pin. `StoredPinsTest` keeps slots, packs, segments and definitions through a restart and their index's deletion until the pin expires, and checks expiry under wrong clocks, renewals and restarts. With the question to the pins taken out of the writer, or out of the janitor, its cases for slots and packs fail.
