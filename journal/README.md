# Journal

Each entry records a design decision: the problem, the options with their numbers, what failed, and why one was chosen. Entries tell of the code as it was when they were
written. The [manual](../docs/README.md) describes the product, and [performance.md](../docs/performance.md) has its figures. Start with the first entry below.

## The protocol

- [The bucket is the only truth](bucket-is-the-truth.md): a fence that costs no request per write and trusts no failure detector.
- [The log's interval, hedging, and shared packs](log-and-packs.md): trading requests against acknowledgments and freshness.
- [The head lists a shard's copies](copies-in-the-head.md): how cleanup and refreshes know who may be serving.
- [Applying a retried write only once](exactly-once-writes.md): receipts that outlast a failover.
- [A log that a successor can always replay](bounded-log.md): holding a load back, and streaming the replay.
- [A damaged log slot](damaged-log.md): which shards it must stop, and waits that a store holds up.
- [A primary that fails](forfeits.md): giving up one shard without a seal, and merges that wait for room.
- [Mappings as immutable objects](definitions.md): replaying each write by the mapping that accepted it.
- [Snapshots](snapshots.md): pins that win against a late delete.
- [One pin record](pins.md): what every cleaner consults, and where pins are stored and expire.
- [History](history.md): rewinding to any instant, by chapters and waypoints.
- [Requests of an idle cluster](idle-requests.md): what cleanup costs at rest.
- [Protocol code runs on fibers](fibers.md): blocking code that a simulator can schedule.
- [A second region](second-region.md): following a bucket, and changing the lead by plan or by force.
- [Fewer steps in a takeover](fewer-takeover-steps.md): six requests in a row, in place of eleven.
- [The age of a write that was never published](unseen-writes.md): counting staleness from the acknowledgment, and what refusing costs.
- [Tagged fields for control records](tagged-fields.md): encodings that can grow, and the end of feature level 1.
- [No decision rests on a listing](listings.md): every use of one, and the jobs' entries in the catalog.
- [No beat for a client that is alone](returning-callers.md): cutting a slot when its callers are all back, and an allowance that bounds the bill.
- [A sealed head that withholds shards](withheld-shards.md): proving the shards whose takeover has not come, with no request for each.
- [A follower that checks its leader's descent](descent.md): telling a restored bucket from its leader's future.

## The blob store

- [Our own S3 store, and the client in front of it](blob-store.md): a store that is atomic, capped and faulty on demand.
- [A store that is slow and not down](slow-store.md): learnt patience, and handing over from a slow writer.
- [Stale answers, by the operator's choice](stale-by-choice.md): a setting that needs no store.
- [Testing the store](testing-the-store.md): conditions that are not atomic, checksums, and a store that works in part.
- [A failover under a cap below the need](retries-under-a-low-cap.md): pacing requests by their refusals, and cleanup that starved.
- [Striped downloads](striped-downloads.md): fetching one large file over many requests.
- [A store that takes seconds](very-slow-store.md): a timeout that learns, overlapping proofs, and the roll's lease.
- [A test of the user's own bucket](check-store.md): what it tests, and how well it forecasts.
- [One rate and one queue for the store](one-store-queue.md): why it lost to the throttles that it was to replace.

## Writes and index files

- [Changing prices without indexing again](amendments.md): values that lie beside their segment.
- [Shipping deletes as doc ids](deletes-as-doc-ids.md): why Lucene's own delete files never travel.
- [A home for delete markers](delete-markers.md): remembering any number of deletes, for any time.
- [Loading one shard on every core](parallel-load.md): threads for one batch, and one pass of merges.
- [Log slots that leave ahead of the beat](early-slots.md): the roofline of a load, and how far we are from it.
- [Drafts](drafts.md): a load's own buffers, in place of Lucene's.
- [Changing one offer, 50,000 times a second](changing-offers.md): the benchmark, and deciding on several threads.
- [Refreshes in phases](refresh-phases.md): a writer with a hundred shards.
- [Where a writer's CPU goes](writer-cpu.md): profiles of a writer at full size.
- [The tail of acknowledgments](acknowledgment-tail.md): why the p99 grew on small machines, its floor, and hedging a write with a read.
- [A busy shard gives way](busy-shards.md): cores, packs and the log on a writer that is overloaded.
- [How sources are stored](stored-fields.md): a block for each document, and then zstd with a dictionary.
- [The layout of a segment in format 4](segment-layout.md): one hidden order, checking bytes once, and why a primary ships nothing more.
- [Sorting segments by routing key](index-sort.md): keeping a seller's listings together.
- [A shard's local files](local-files.md): who deletes a file, and when it is trusted.
- [Refusing writes that a shard could not publish](room-for-writes.md): how much disk to keep and whose, shrinking a full shard, and Lucene's limit.
- [Cheaper loads](cheaper-loads.md): the floor of each step, twelve changes, and a target that is still missed.
- [Loads, and what they wait for in memory](loads-and-the-cache.md): drafting ahead, merges in batches, a leak, and short listings that still miss.
- [Short listings: work that need not be done](short-listings.md): segments that a feed is replacing, a log that filled, and a tokenizer that did not pay.
- [Every writer claims its room, and a file holds the claims](claims-that-hold.md): why a disk that others fill no longer fails a primary.

## Merges

- [The merge policy, and where merges run](merge-policy.md): tiers for a shard whose every segment is shipped.
- [What a small segment costs](small-segments.md): a schedule by rent, lean postings, one file and a shared dictionary.
- [Fetching merges ahead](fetching-merges-ahead.md): three ways to get a merged segment to replicas.
- [Pacing the downloads of merges](pacing-downloads.md): why replicas go slowly together, and do not take turns.
- [Stalls around a large segment](large-segments.md): what held up searches and writes during a merge of several GB.
- [For how long a merge waits for its replicas](waiting-for-replicas.md): judging them by their present progress.

## Searching

- [Gathering a search](search-fan-out.md): one call for each node, with proofs, hedges and retries.
- [One scheduler for searches](scheduling-searches.md): shares by measured cost, and admission by the expected wait.
- [Seeing what searches cost](seeing-searches.md): tasks, the slow log and profiles.
- [Choosing a copy by load](choosing-copies.md): quotes, lots and declines.
- [Nodes that are slow and not dead](slow-nodes.md): stepping aside, and hedges that made an overload worse.
- [Gathering in two levels](two-levels.md): relays, and what grows with the cluster.
- [What a sale day still misses](sale-day.md): where its first seconds go, and two ways to refuse searches where they enter.
- [Losing a zone](lost-zone.md): how two nodes carry a group of four.
- [Measuring large shards](measuring-large-shards.md): the rig, what misled us, and why 4M listings gain less than 31M.
- [The best hits of a large shard](best-hits.md): finding the first page without visiting most matches.
- [What every search pays](what-every-search-pays.md): terms, totals and sorts kept across checkpoints, and passes for more kinds of search.
- [Parsing only the query](frames.md): the rest of a body is parsed once, and where a routed search stands.
- [Storing long texts apart](long-texts-apart.md): a page of hits unpacks no description, and what else a routed search pays.
- [What a search costs besides its matches](fixed-costs.md): one entry for a term in all shards, and lighter fetches.
- [One pass for a search box](one-pass-search.md): postings in memory, and one list of matches for hits, total and facets.
- [Notes beside postings](beside-postings.md): filters and sort values in the order of a term's postings, and ranking only contenders.
- [Small gains in a shard, timed by lot](switched-by-lot.md): how to see one percent on a busy machine, a boosted search that never skipped, and what gained nothing.
- [Laying out a large shard](large-shards.md): joining a load's piles, an order that a shard learns, and the leads that stay unbuilt.
- [Nested objects](nested.md): children that count as deleted, and one offer changed in place.
- [Counting every match of a large shard](counting.md): facets and totals from columns and kept counts.
- [Facets for the search box](facet-rows.md): rows of keywords, and the cold start.
- [Facets in one trip to memory](one-trip-facets.md): wide rows on 31M listings, and why category order and fewer segments did not help.
- [How much further counting can go](counting-further.md): the floor measured again, and what a replica pays for each refresh.
- [Columns shipped in the segment, or packed by each replica](shipped-columns.md): both built and measured.
- [Searching a shard that is not in memory](cold-shards.md): read-ahead, and a new copy's first minute.
- [Whole-catalog searches on 300 nodes](whole-catalog.md): what a search of every shard cost a node.
- [Search bottlenecks, in the order found](search-bottlenecks.md): profiles of a replica under the standard traffic.
- [What a search costs outside Lucene](search-path.md): the network thread, the compiler and cold caches.
- [What a search can reuse](search-caches.md): what stays valid when the checkpoint changes every second.
- [Sub-aggregations under many terms](sub-aggregations.md): closing one gap to OpenSearch.
- [Paging over indices with different types of number](paging-over-mixed-types.md): `search_after` across a `float` and a `double`.
- [Lists and not a graph, for vectors](vector-structure.md): three precisions, and a search that finds its own depth.
- [Storing a vector once](vector-sources.md): a source that comes back byte for byte from its floats.
- [Hybrid ranking](hybrid-ranking.md): several queries on one checkpoint, fused where all shards meet.
- [One planner, and a switch down to plain Lucene](search-planner.md): named strategies.
- [One feed of each segment's changes](change-feed.md): what every cache is corrected from.
- [What each cache gains](what-each-cache-gains.md): each timed by turning it off, and three deleted.
- [`exists` of a value that makes no Lucene field](exists-without-a-field.md): right answers from the segments of earlier releases too.
- [One order for all pages of a rescored search](rescore-pages.md).
- [Phrases under tangled synonyms](untangled-synonyms.md).
- [A search that ended after its node had stopped kept a view open](bugs/search-outlasts-its-node.md)
- [Postings, notes and rows outside the heap](off-heap.md): blocks that the collector frees, and G1 at every size.
- [Finding and ranking matches, when memory is the limit](matching-by-lines.md): vector loops, and what bisection would gain.
- [Keeping answers, and not their ingredients](kept-answers.md): finalists and common terms with margins, and how often searches can share them.
- [Counting facets by vectors](counting-by-vectors.md): no step waits for the last, and what is left is the trip to memory.
- [Terms in memory, for spelling, completions, prefixes and ids](terms-in-memory.md): one sorted list, and why checked reads stayed as they are.
- [Synonyms, phrase boosts, fuzzy words and highlights](scoring-layered-text.md): clauses within clauses, without Lucene's scorers.
- [Scoring in batches](scoring-in-batches.md): one expression for functions and scripts, cheaper groups and distances, and idle cores.
- [Learned ranking](learned-ranking.md): one window for all shards, trees without branches, and models in the bucket.
- [From judged searches to a model](ranking-recipe.md): a small gain, and a split that hid how small.
- [What a search waits for](first-touches.md): first touches and not cold code; a shared floor and batches, tried; three real shards in one process.
- [Where a search of a real shard goes](where-a-search-goes.md): each part beside its limit, searching on the network thread, and pauses while the heap fills.
- [Essential words, and functions over common words](essential-words.md): MaxScore for any formula.
- [The heavy mix, in small steps](heavy-mix-in-small-steps.md): fuzzy words as one clause, formulas in vectors, and bounds that gained nothing.
- [What a call costs outside its matching](passing-calls.md): fewer wake-ups and rounds, facets added up by relays, and little gain in CPU.
- [Choosing a replica by word, by zone or by load](choosing-by-zone.md): six ways timed, and the bytes that cross zones.
- [Live synonyms](live-synonyms.md): a version in each search, compiled on every node before it counts.
- [Templates, ranges, shapes and the rarer queries](catalog-types.md): parameters that stay text, and a range in two columns.
- [Four wrong answers that OpenSearch shares](last-gaps-in-text.md): gaps in phrases, synonyms in a match, joined terms and patterns.
- [Languages that need a dictionary](languages.md): Chinese and decompounding, and four that are not shipped.
- [Relating shapes exactly](relating-shapes.md): borders, overlaps and the index's grid.
- [A crowd of slow searches](slow-crowds.md): finishing the oldest, and refusing what cannot finish.
- [What a cold node waits for](cold-nodes.md): the waits of 10 s, and a zone that returns.
- [Why a full node left cores idle](lock-convoy.md): a convoy on a lock, and spare turns.
- [The peak on 32 machines](the-peak.md): where the time goes at 8,000 a second, and the comparison with 0.6.0.

## The API and commands

- [Scripts](scripts.md): a compiler of our own with bounded steps and memory, and its speed beside OpenSearch.
- [Long jobs](long-jobs.md): a list of matches in the bucket and a tally in each shard's log, so that any node can repeat any step.
- [Rebuilding a live index](rebuilding.md): each primary reads its own index as a compacted log, and a hold in the catalog makes the switch.
- [The HTTP layer](http-server.md): routes, bodies, passwords, health and OpenSearch's REST suite.
- [Mappings and queries: one encoding, and OpenSearch as the judge](mappings-and-queries.md): what random requests to both engines found.
- [Suggesters, likeness and ranking](finding-things.md): how they fit beside the fast paths, completions as graded terms, and their times.
- [Analysis steps and index templates](setting-up.md): metered patterns, limits for ICU, and templates in the catalog.
- [Running real shop programs](real-shop-programs.md): what they still needed, and the source, `fielddata` and expressions done our own way.
- [Two rules for text queries](two-rules-for-text.md): all that OpenSearch finds, and nothing else that lacks a word.
- [One memory budget for each node](memory-budget.md): counting every request until its answer is read.
- [One ledger for the heap](memory-ledger.md): limits that added up to twice the heap, and caches that give way.
- [Patterns that cannot stall a shard](patterns-that-cannot-stall.md): metering regular expressions.
- [Caveats that stood in for right answers](right-answers.md): replacing each with an answer or a refusal.
- [Loading in parallel with the result of loading in order](loading-in-order.md): `sluice load`, and migrating under a live feed.
- [Options: obeyed, refused, or a hint](obeyed-or-refused.md): every accepted option, and the reason for each hint.
- [One set of states for all jobs, and a real place in the catalog](job-states.md).
- [Three issues that no node can fix](late-requests-and-conflicts.md): a proxy, a frozen machine and a 409.
- [Gets from a copy](gets-from-copies.md): a search whose shards name ids.
- [Keys for teams](access.md): keys in the catalog, what a name grants, and the cost of a check.
- [Erasing one person](erasure.md): dictionaries that keep what merges drop.
- [Sinks that wait out an outage](kafka-sinks.md): why a bulk can fail as a whole.
- [An audit log that a key can neither dodge nor flood](audit-log.md): recording effects, and sharing its room among senders.
- [Checking effects, and not requests](checking-effects.md): a scope in every lookup, and a judge of each change.

## The cluster

- [Search-only nodes](search-only-nodes.md): one more replica of one group.
- [Placement and the controller](placement-and-control.md): groups, the coordinator and failure detection.
- [Membership by the bucket alone](membership.md): an election without the coordinator, its models and figures, and the cut-over.
- [Upgrades that roll, and secrets that reload](rolling-upgrades.md): feature levels, and what their test cannot show.
- [Balancing by load](balancing.md): moves and loans by bytes, searches and writes.
- [What lag and readiness mean](lag-and-readiness.md): figures that stay true for a copy that hears nothing.
- [A copy that never caught up](catching-up.md): keeping the slices that arrive during a load.
- [Where a takeover's time goes](takeover-time.md): why a failover was slow on busy cores.
- [A cold JVM on two cores](cold-start.md): the rehearsal, the compiler and the ahead-of-time cache.
- [Starting slowly](slow-start.md): how a restarted node takes its searches back.
- [Arriving warm](arriving-warm.md): what the first minute costs, and replaying real searches in place of those steps.
- [The first minute](first-minute.md): cold searches starved the compiler, and a whole ahead-of-time cache gains little.
- [Which garbage collector](collector.md): G1 or ZGC, by the size of the heap, and what made G1's pauses long.
- [Growing to 300 and 1,000 nodes](growth.md): what a simulation of the full size showed.
- [Runs on separate machines](many-machines.md): what broke on 12, 48 and 300 of them.
- [Search tails on two cores](two-core-tails.md): downloads, network threads and pauses on 48 machines, and what a run on 300 needs.
- [The second run on 300 machines](three-hundred-machines.md): every steady search answered, and the cause of each miss that is left.
- [A million listings a shard](large-shards-on-machines.md): twelve machines with memory for half the index, and the faults that only they showed.
- [The misses of many machines, tried on one](load-on-one-machine.md): what showed, and what did not.
- [Real machines, with no coordinator](machines-without-a-coordinator.md): what only separate machines can show.
- [Cloned machines](cloned-machines.md): telling a clone of a node's memory from a restart.
- [One rule for refusing searches](admission.md): levels that nodes report, a patience that each search draws, and seats for slow searches.
- [A lost zone, its return, and primaries that moved for nothing](last-copies-and-moves.md): relieving the last copies, and when a slow writer hands over.
- [Serving before the sources have arrived](partial-copies.md): three stages, hits from a whole copy, and why not from the store.
- [Spreading primaries during a feed](spreading-feeds.md): beside write-only nodes and merging elsewhere, and feeds that are thin on each shard.
- [Thousands of shards](thousands-of-shards.md): an incremental planner, resting primaries, and takeovers in turns.
- [The late spells of an overload](late-spells.md): a storm of connections, the generator's own stalls, and how long a burst may be.
- [The slowest group](slowest-group.md): why 300 machines answered a third, and what a full group's writer and relays wasted.
- [What full nodes wasted](using-every-copy.md): declines, hedges and switches of threads in an overload or a lost zone, and whose time a frozen replica's is.
- [What a node's second minute spent](second-minute.md): a drill that only busy nodes need.
- [Why small searches cost more than in 0.5.0](standard-traffic.md): the drill, more code, and fewer wake-ups.
- [The Helm chart](kubernetes.md): how a node learns its zone, and a test with no container.
- [One list of rules for every change of the catalog](catalog-rules.md): whoever makes it.
- [Failing over under load](failing-over-under-load.md): a lost zone's seconds, and the controller's death.
- [A second clock](second-clock.md): the store's time must agree before anything expires.

## Checking and measuring

- [What the fixes of 0.5.0 cost](cost-of-fixes.md): timings against 0.4.0.
- [Thousands of new seeds](new-seeds.md): what the simulators found past their usual schedules.
- [Successors of deleted tests](successors-of-deleted-tests.md): which test now covers each fault.
- [Kinds of request and fault that found bugs](kinds-that-found-bugs.md): which generated test draws each.
- [Stalls that stay](stalls-that-stay.md): why some have no safe fix.
- [An independent check of 0.4.0](independent-check.md): features in combination, under faults.
- [An independent check of 0.6.0](release-check-0.6.0.md): each promise with its rule, and what the check found.
- [Judging a history](judging-histories.md): how `sluice check` decides.
- [Widening the checks](widening-the-checks.md): faults that hours of checks had missed, and the write path in the simulator.
- [Bugs found by the checks](bugs-found-by-checks.md): each with its fix, and the bugs planted to test the checks.
- [Models of the protocol](protocol-models.md): what Spin covers, and what it found.
- [A load generator that checks its answers](load-generator.md): judging every hit at full speed.
- [A benchmark for the search box](search-box-benchmark.md): shoppers' traffic, a model of its answers, and the roofline.
- [The baseline](baseline.md): the commit that speed is compared with.
- [Benchmarks for speed](speed-benchmarks.md): a shard as one of 400, heavy searches and feeds, with release 0.5.0's figures.
- [Modules](modules.md): how the code is divided.
- [Names](names.md): what each class was called before, for reading older entries.
- [Measuring vector searches](vector-benchmark.md): made-up and real vectors, recall under updates, and OpenSearch's settings.
- [Where the time goes on 300 machines](where-the-time-goes.md): each step beside its limit, from 400 to 8,000 whole-catalog searches a second.
- [Shards of real size, at the full rate](real-size.md): one group on one machine, and eight on 32, through faults and a lost zone.
- [What limits the peak on real machines](peak-question.md): the question, and the smallest run that answers it.
- [Suspected losses and wrong answers that were tried](suspects-tried.md): what was reproduced, and what was only read.

## Figures of later builds

- [Releases 0.2.0 and 0.3.0](figures-0.2.0.md): large shards, updates, faults and 300 machines.
- [Builds before 0.4.0](figures-before-0.4.0.md): the search box, loading and a sale day.
- [Release 0.5.0](figures-0.5.0.md): a shard of 31M listings, and a sale day.
- [Builds between 0.5.0 and 0.6.0](figures-before-0.6.0.md): the standard traffic, feeds and a sale day.
- [What the fixes of 0.7.0 cost](cost-of-the-fixes-in-0.7.0.md): the standard traffic, loads and the search box against 0.6.0.

## Figures of release 0.1.0

- [Targets and results](figures-0.1.0/targets.md): the headline figures, misses included.
- [Requests, freshness and acknowledgments in a steady state](figures-0.1.0/steady-state.md): one machine, with no faults.
- [Search speed](figures-0.1.0/search-speed.md): against OpenSearch and the baseline.
- [Endpoint times beside OpenSearch](figures-0.1.0/endpoint-times.md): one request at a time.
- [What one shard costs](figures-0.1.0/shard-costs.md): Lucene and the disk alone.
- [Merge waves and large transfers](figures-0.1.0/merge-waves.md): every shard at once, and a 6 GB segment.
- [Failover and restart times](figures-0.1.0/failover-times.md): on two cores, and on one large machine.
- [What TLS and passwords cost](figures-0.1.0/security-cost.md): a plain and a secured cluster in turns.
- [Running on many machines](figures-0.1.0/scale.md): 12, 48 and 300 machines through every fault.
- [300 and 1,000 nodes, simulated](figures-0.1.0/simulated-scale.md): requests and the controller.
- [Fault checks of release 0.1.0](figures-0.1.0/checks.md): the runs, and what they allowed.

## Designs that lost

Each patch has the code of a design that was tried and not kept. Its entry says why.

- [eager-hedges.patch](patches/eager-hedges.patch), from [Nodes that are slow and not dead](slow-nodes.md)
- [families-fetched-ahead.patch](patches/families-fetched-ahead.patch), from [Nested objects](nested.md)
- [fewer-round-trips.patch](patches/fewer-round-trips.patch), from [Arriving warm](arriving-warm.md)
- [knn-larger-sample.patch](patches/knn-larger-sample.patch), from [Lists and not a graph, for vectors](vector-structure.md)
- [learned-order.patch](patches/learned-order.patch), from [The layout of a segment in format 4](segment-layout.md)
- [lend-resident-parts.patch](patches/lend-resident-parts.patch), from [The layout of a segment in format 4](segment-layout.md)
- [less-than-a-page.patch](patches/less-than-a-page.patch), from [What a search costs besides its matches](fixed-costs.md)
- [merge-short-documents-more.patch](patches/merge-short-documents-more.patch), from [Facets in one trip to memory, and what did not help a shard of 31M](one-trip-facets.md)
- [merged-terms.patch](patches/merged-terms.patch), from [Small gains in a shard, timed by lot](switched-by-lot.md)
- [prefetch-terms.patch](patches/prefetch-terms.patch), from [Small gains in a shard, timed by lot](switched-by-lot.md)
- [rationing-a-surge.patch](patches/rationing-a-surge.patch), from [What a sale day still misses](sale-day.md)
- [refusing-at-the-entrance.patch](patches/refusing-at-the-entrance.patch), from [What a sale day still misses](sale-day.md)
- [scripts-read-packed-columns.patch](patches/scripts-read-packed-columns.patch), from [Scripts](scripts.md)
- [shorter-wait-in-office.patch](patches/shorter-wait-in-office.patch), from [What a sale day still misses](sale-day.md)
- [switch-publishes-early.patch](patches/switch-publishes-early.patch), from [Rebuilding a live index](rebuilding.md)
- [vector-graph.patch](patches/vector-graph.patch), from [Lists and not a graph, for vectors](vector-structure.md)
- [cache-gains-rig.patch](patches/cache-gains-rig.patch), from [What each cache gains](what-each-cache-gains.md)
- [without-listings-cache.patch](patches/without-listings-cache.patch), from [What each cache gains](what-each-cache-gains.md)
- [generated-head.patch](patches/generated-head.patch), from [Tagged fields for control records](tagged-fields.md)
- [bisection-rig.patch](patches/bisection-rig.patch), from [Finding and ranking matches, when memory is the limit](matching-by-lines.md)
- [real-bounds-of-words.patch](patches/real-bounds-of-words.patch), from [The heavy mix, in small steps](heavy-mix-in-small-steps.md)
- [checked-vint-in-one-read.patch](patches/checked-vint-in-one-read.patch), from [Terms in memory, for spelling, completions, prefixes and ids](terms-in-memory.md)
- [feed-designs.patch](patches/feed-designs.patch), from [Spreading primaries during a feed](spreading-feeds.md)
- [more-languages.patch](patches/more-languages.patch), from [Languages that need a dictionary](languages.md)
- [replay-rig.patch](patches/replay-rig.patch), from [Keeping answers, and not their ingredients](kept-answers.md)
- [plain-json-tokens.patch](patches/plain-json-tokens.patch) and [dense-runs.patch](patches/dense-runs.patch), from [Short listings](short-listings.md)
- [windowed-merge.patch](patches/windowed-merge.patch), from [Cheaper loads](cheaper-loads.md)
- [fetch-notes-together.patch](patches/fetch-notes-together.patch) and [search-in-place.patch](patches/search-in-place.patch), from [Where a search of a real shard goes](where-a-search-goes.md)
- [floor-and-batches.patch](patches/floor-and-batches.patch), from [What a search waits for](first-touches.md)
- [ways-to-choose.patch](patches/ways-to-choose.patch), from [Choosing a replica by word, by zone or by load](choosing-by-zone.md)
- [one-store-queue.patch](patches/one-store-queue.patch), from [One rate and one queue for the store](one-store-queue.md)

## Bugs

Each file says who found the bug, how it showed, its cause, its fix and its test. The finders were models.

### Writes and bulks

- [Small updates of large documents took the log past its limit](bugs/updates-pass-log-limit.md)
- [Items whose copies passed the field limit held up other indices](bugs/copied-fields-hold-catalog.md)
- [An update by query changed documents that were written after its start](bugs/update-took-later-writes.md)
- [The office went round a ring of one-way cuts for ever](bugs/one-way-ring-elects-for-ever.md)
- [`_cat` tables printed line ends and escape codes raw](bugs/table-prints-control-characters.md)
- [A slow bulk that repeated its ids advanced by a few items in each turn](bugs/look-ahead-used-up-the-turn.md)
- [A bulk of long expressions got no answer](bugs/long-expressions-hold-a-worker.md)
- [A 400 quoted a malformed `Authorization` header](bugs/error-echoes-password.md)
- [The JavaScript client's bulk helper got a 413 for deletes](bugs/default-bulk-has-too-many-items.md)
- [One odd text held its shard for minutes](bugs/analysis-outruns-its-steps.md)
- [A change in place garbled a source with a vector](bugs/update-garbles-vector-source.md)
- [A saved write got a 503, and clients ran its script again](bugs/saved-write-gets-503.md)
- [A bulk that met a rollover did not wait for its first items](bugs/rollover-skips-refresh.md)
- [Repeated changes of a wide document held its shard](bugs/repeated-edits-hold-shard.md)
- [A refused nested object failed its primary](bugs/refused-nested-object-fails-primary.md)
- [A refreshed write could be missed through a new alias or index](bugs/refresh-ahead-of-names.md)
- [A key that grew could still run for ever](bugs/grown-keys-outrun-their-steps.md)
- [A write that was given up overwrote newer ones](bugs/given-up-writes-land-late.md)
- [A write that got a 403 had created its index](bugs/blocked-write-creates-index.md)
- [A bulk that updated many large documents twice each never got far](bugs/twice-updated-documents-refused.md)
- [Reading a document with a vector failed its primary](bugs/get-of-a-vector-fails-primary.md)
- [A refused bulk item spoiled a later one](bugs/bad-item-spoils-next.md)
- [Many bad items with new fields failed their whole bulk](bugs/bad-items-stall-bulk.md)
- [A write that waited for a blocked network thread overwrote a newer one](bugs/blocked-network-thread.md)
- [A bulk went on after a 429](bugs/bulk-after-a-429.md)
- [An expired delete marker can return after a failover](bugs/expired-marker-returns.md)
- [A node's first write to another could be applied after it had been given up](bugs/first-call-dated-by-a-guess.md)
- [A get through an alias got a 404 after five redirects](bugs/get-404-after-redirects.md)
- [A late reply replaced the reason why a write was given up](bugs/late-reply-hides-reason.md)
- [A later item of a bulk let an earlier bad one in](bugs/later-item-admits-bad-one.md)
- [A later item of a bulk made an earlier good one fail](bugs/later-item-refuses-good-one.md)
- [A later item of a bulk had an ignored value indexed](bugs/later-item-indexes-ignored-value.md)
- [A write with an overlong routing key created its index](bugs/long-routing-creates-index.md)
- [Hundreds of bad items, each mended by the next, failed their bulk](bugs/mended-bad-items-stall-bulk.md)
- [An item that followed its alias landed after later items of its id](bugs/redirected-item-overtaken.md)
- [Bad items whose ids came again with a new field failed their whole bulk](bugs/resent-bad-items-stall-bulk.md)
- [A retry that was held up for ten minutes could apply twice](bugs/retry-held-for-ten-minutes.md)
- [An alias swap failed an item because another index had its id](bugs/swap-fails-item-with-shared-id.md)
- [A bad item failed the next update of its id, if a good item had asked for the same field](bugs/unparsed-bad-item-spoils-next.md)
- [An update dropped a number that was the same double as the old one](bugs/update-drops-close-decimal.md)
- [A small write compiled long synonyms on a network thread](bugs/write-compiles-on-network-thread.md)
- [A write that waited on a cut link overwrote newer ones](bugs/write-held-on-a-link.md)
- [Writes landed after a close, block or alias swap was acknowledged](bugs/writes-after-a-close.md)
- [A stopping node did not say what had become of a write](bugs/stopping-node-hides-a-writes-fate.md)
- [A first write spent all its time waiting for a replica](bugs/first-write-waits-for-a-replica.md)
- [Batches logged more than they had reserved](bugs/logged-more-than-reserved.md)
- [Jobs and gets read a checkpoint that searches refused](bugs/primary-reads-overdue-checkpoint.md)
- [A half saved bulk was repeated, and undid a delete](bugs/half-saved-bulk-was-repeated.md)
- [A bulk's later items overtook one that its node had refused](bugs/refused-item-is-overtaken.md)
- [A bulk of updates by a stored script got a 429 at every try](bugs/stored-script-bulk-refused-for-ever.md)
- [A client's unseen retry of a 503 made one sale twice](bugs/unseen-retry-doubles-a-write.md)

### Jobs by query

- [A job on a pattern failed once an index that it had left was deleted](bugs/job-fails-after-old-index-deleted.md)
- [A job obeyed one of two values of an option, and dropped the other](bugs/job-option-given-twice.md)
- [A job's refresh returned before the other nodes knew its names](bugs/job-refresh-misses-names.md)
- [A job on a pattern that began before a rebuild left its matches in the target](bugs/early-pattern-job-leaves-target-behind.md)
- [A write to the old index just after a switch makes a job skip a match](bugs/write-to-old-index-derails-job.md)
- [A split with a new alias stopped a job on a pattern](bugs/new-alias-stopped-pattern-job.md)
- [The high-level Java client could not update by query, or steer a job](bugs/high-level-client-refused.md)
- [A cancellation or a new rate could land after its request's 30 s](bugs/late-cancellation.md)
- [A job with a small `max_docs` passed over ten matches a second](bugs/max-docs-crawls.md)
- [A switch still stopped, or left behind, three kinds of job](bugs/switch-stops-more-jobs.md)
- [A job on a pattern reported success where its alias no longer led](bugs/pattern-job-left-behind.md)
- [A job took a client's write for a rebuild's copy, and the reverse](bugs/job-takes-write-for-copy.md)
- [A deletion took documents that its alias did not show](bugs/job-passes-alias-filter.md)
- [A job never ended once a log slot with its step had been given up](bugs/job-hangs-after-given-up-slot.md)
- [Through a filtered alias, a deletion by `knn` took documents that the search spared](bugs/job-chose-other-nearest.md)
- [A deletion by query reported success although its index had been restored](bugs/deletion-outlives-restore.md)
- [A large `_delete_by_query` took a newer document after a pause too short to notice](bugs/deletion-after-unseen-pause.md)
- [A deletion by query missed matches when its node's clock stepped forward](bugs/clock-step-hides-matches-from-deletion.md)
- [A job followed a switch wrongly in four ways](bugs/job-follows-switch-wrongly.md)
- [A rebuild's switch stranded a job halfway](bugs/switch-strands-job.md)
- [A job's script query took hidden fields for missing](bugs/job-query-misses-hidden-field.md)
- [A job brought a deleted index back, or created one after its end](bugs/job-brings-index-back.md)
- [A `_delete_by_query` that waited out a short pause was dated from its end](bugs/deletion-dated-from-waking.md)
- [One damaged record hid every job, and its own job never ended](bugs/damaged-job-record.md)
- [A split never ended on a slow cluster that took writes](bugs/split-never-ends.md)
- [`_delete_by_query` answers 409 after it has deleted documents](bugs/delete-by-query-409.md)
- [A `_delete_by_query` that was held up deleted documents written since it began](bugs/delete-by-query-chose-late.md)
- [`_delete_by_query` deleted 13 documents where a search showed 5](bugs/delete-by-query-drops-boost.md)
- [A planned move failed a `_delete_by_query`](bugs/delete-by-query-failed-in-a-move.md)
- [`_delete_by_query` deleted documents that did not match](bugs/delete-by-query-grows.md)
- [A page of `_delete_by_query` landed after its alias had changed](bugs/delete-by-query-last-page.md)
- [A `_delete_by_query` deleted documents written just after it began](bugs/delete-by-query-near-its-start.md)
- [A page of `_delete_by_query` ignored an alias that had been added to exclude its index](bugs/delete-by-query-new-exclusion.md)
- [`_delete_by_query` emptied the index that its alias had left](bugs/delete-by-query-old-alias.md)
- [A `_delete_by_query` spared a document that a search had shown](bugs/delete-by-query-spared-shown.md)
- [A `_delete_by_query` with many clauses on doc values could never finish](bugs/delete-by-query-thrashes.md)
- [A `_delete_by_query` that failed midway had no `error`](bugs/delete-by-query-without-error.md)
- [A stopping node had clients repeat an update by query](bugs/stopping-node-repeats-job.md)
- [A reindex that was only to create deleted documents](bugs/create-only-reindex-deleted.md)
- [A reindex left out documents that were written as it began](bugs/reindex-skips-rewritten.md)
- [A job's order outlived its node by an hour](bugs/order-without-record.md)
- [A reindex reported copies that its alias did not show](bugs/reindex-follows-outdated-target.md)
- [A reindex followed a switch from before its start](bugs/reindex-follows-old-switch.md)
- [A reindex with a small `max_docs` crawled if its script named `_index`](bugs/max-docs-crawls-in-reindex.md)
- [A job that lost a primary listed all its matches again](bugs/listing-starts-again.md)
- [A job on a pattern was stopped by a split, or refused during a rebuild](bugs/many-aliases-stopped-pattern-job.md)
- [A job with a megabyte of `params` seemed to hang](bugs/large-params-slow-a-job.md)
- [A large deletion got a 503 just after a write on another connection](bugs/large-deletion-after-a-write.md)
- [On a busy node, a large `_delete_by_query` took a newer document](bugs/deletion-waits-behind-tasks.md)
- [A reindex of a half-filled target passed for whole](bugs/reindex-of-half-filled-target.md)
- [An update with large `params` outlived its node, or held up other writes](bugs/large-params-side-effects.md)
- [One job's unreadable record stopped every deletion of an index](bugs/unreadable-job-blocks-deletion.md)
- [A deletion on a pattern left its matches in a rebuild's target](bugs/pattern-job-leaves-target-behind.md)
- [Jobs that waited for an overdue refresh then went without it](bugs/deletion-skips-overdue-writes.md)
- [Jobs with long queries waited for each other's memory](bugs/long-queries-wait-for-each-other.md)
- [A job with a long query got a 429 for ever](bugs/long-query-never-fit-a-job.md)
- [A job whose record was lost stood still for good](bugs/lost-job-record.md)
- [A job on a pattern stopped because an unrelated index was rebuilt and deleted](bugs/pattern-job-stops-for-a-stranger.md)

### The log, merges and failover

- [Writes waited for a head that the store would not read](bugs/unreadable-head-held-writes.md)
- [A witness that had been counted out hid one that was slow](bugs/counted-out-witness-hides-slow-one.md)
- [A slot that was given up left its sequence numbers to other writes](bugs/given-up-slot-reuses-numbers.md)
- [A witness that knew nothing hid one that was slow](bugs/blank-witness-hides-slow-one.md)
- [A lost last slot went unnoticed if its witnesses were slow](bugs/slow-witnesses-hide-lost-slot.md)
- [A forced merge left out the last documents of a load](bugs/forced-merge-skips-drafts.md)
- [The manual understated how long changes made during a merge delay a checkpoint](bugs/carry-over-delays-checkpoint.md)
- [A failover onto a node that could not claim shards freed one every 8 s](bugs/claims-wait-for-a-trial-each.md)
- [One full replica node made primaries rewrite their shards without end](bugs/full-replica-merges-without-end.md)
- [Reported lag was too low for a replica that heard late](bugs/lag-counted-from-hearing.md)
- [A slot that was never lost got the marker of a lost one](bugs/late-marker-of-a-stored-slot.md)
- [The log could pass its limit by a batch for each shard](bugs/log-passes-its-limit.md)
- [Raising `refresh_interval` made a healthy shard refuse writes](bugs/longer-refresh-refused-writes.md)
- [A node went on claiming a shard that another had long taken](bugs/lost-claim-never-ends.md)
- [A store that lost a log's last slots lost their writes in silence](bugs/lost-last-slot.md)
- [Creating 1,000 shards got a healthy writer deposed](bugs/many-shards-deposed-a-writer.md)
- [A large merge was published that no replica had checked](bugs/merge-unchecked-after-outage.md)
- [A log slot that had vanished read as the log's end](bugs/missing-log-slot.md)
- [A lost owner record started the shard again, empty](bugs/missing-owner-empties-shard.md)
- [One unreadable owner record stopped the searches of a writer's other shards](bugs/owner-read-stops-searches.md)
- [A second outage of the store stopped searches early](bugs/read-dated-from-first-try.md)
- [A writer that had released its shards retried a log slot for ever](bugs/released-writer-retries-its-log.md)
- [A refresh waited 10 s for a node that had stopped as planned](bugs/refresh-waits-for-stopped-node.md)
- [A merge waited for ever after its replica moved](bugs/shared-dictionary-stops-merge.md)
- [A forced merge reported success and had merged nothing](bugs/forced-merge-joins-dropped-one.md)
- [A deletion that the store held up stalled requests for other indices](bugs/stuck-deletion-stalls-others.md)
- [Deleting an index whose `begun/` marks were stuck sealed a healthy writer](bugs/stuck-mark-seals-writer.md)
- [One shard whose upload kept failing stopped every index on its writer](bugs/stuck-upload-stopped-its-writer.md)
- [A write that failed everywhere kept a node's own failing log from being tried](bugs/stuck-write-hides-failing-log.md)
- [Searches that waited for a token starved replication](bugs/token-waits-stall-node.md)
- [A log's witnesses could all be lost with its writer's zone](bugs/witnesses-in-one-zone.md)
- [An upload that got no answer gave its writer's other shards 429s for 20 s](bugs/unanswered-upload-holds-up-others.md)
- [A failover just after a large merge chose the copy that had most to fetch](bugs/failover-just-after-a-merge.md)
- [A witness that had missed the last notes hid one that was slow](bugs/witness-missed-last-notes.md)
- [The backup of another slot passed for a lost one](bugs/wrong-slot-put-back.md)
- [A deposed primary acknowledged a write in the place of a lost seal](bugs/lost-seal.md)
- [A witness of many writers forgot a dead one before its takeover](bugs/witness-forgets-writer.md)
- [A lost last slot went unnoticed if its witnesses were restarting](bugs/restarting-witness-not-heard.md)
- [After a partition that refuses connections, writes waited twice for witnesses](bugs/partition-waits-twice-for-witnesses.md)
- [`bytes_behind` counted what a replica already had](bugs/bytes-behind-counts-what-is-here.md)
- [Three seconds of store errors counted for minutes](bugs/hiccup-outlives-itself.md)
- [A large merge went ahead without a replica that had restarted](bugs/merge-ignores-returned-replica.md)
- [On a crowded disk, a partial primary rewrote a segment that was still arriving](bugs/partial-primary-merges-from-store.md)
- [A partial primary took no write for over a minute](bugs/partial-primary-replays-slowly.md)
- [Prices that changed during a merge held up a refresh](bugs/prices-changed-during-a-merge.md)
- [A lone replica that could not fetch stopped all merges, and then all writes](bugs/stuck-replica-stops-merges.md)
- [A writer's merges stopped giving way a minute after its only replica was lost](bugs/unreplaced-replica-is-forgotten.md)

### The blob store and its cap

- [On busy cores, the test of the store passed stores whose conditions are not atomic](bugs/store-test-misses-on-busy-cores.md)
- [A store request waited for ever for its credentials](bugs/credentials-hang.md)
- [A request that got 500s and 503s in turn never counted as failing](bugs/errors-amid-refusals-unseen.md)
- [A key that failed for all nodes moved a healthy node's primaries](bugs/failing-key-deposes-node.md)
- [On a busy store, one refused replica slowed its writer without end](bugs/giving-way-without-end.md)
- [Under a cap far below the need, replicas refuse searches (partly open)](bugs/low-cap-refuses.md)
- [On MinIO, a primary that falls silent inside a conditional PUT stalls its failover](bugs/minio-lock-stalls-failover.md)
- [A 404 or 412 that a request cannot have ended the process](bugs/odd-store-error-ends-node.md)
- [One throttled replica all but stopped its writer](bugs/one-replica-stalls-writer.md)
- [A store that turned unsafe lost writes until its next test](bugs/store-turns-unsafe.md)
- [One key that got 503 SlowDown stopped every other index](bugs/throttled-key-stops-node.md)
- [A wrong clock stopped a start, and a log write could wait for new credentials](bugs/skewed-clock-stops-start.md)
- [Six things that we assumed of the machine and the store](bugs/assumed-of-the-machine.md)

### Cleanup

- [After MinIO restarted, cleanup never found an unfinished upload](bugs/minio-restart-hides-uploads.md)
- [One key that could not be deleted or read stopped all cleanup](bugs/one-bad-key-stops-cleanup.md)
- [A bucket with versioning suspended kept a marker for every deleted object](bugs/suspended-versioning-keeps-markers.md)
- [A copy that could not open its folder stopped its writer's cleanup](bugs/unopened-copy-stops-cleanup.md)
- [Cleanup undid its own deletes in a bucket that had had versioning](bugs/versioned-objects-came-back.md)
- [Under suspended versioning, a delete could still bring an old version back](bugs/sampled-versions-came-back.md)
- [A slow takeover's seal stayed in the bucket for good](bugs/second-seal-stays.md)

### Damage and local disks

- [New replicas were placed on a node whose disk hung](bugs/replicas-placed-on-a-hung-disk.md)
- [A damaged head turned all its writer's shards red](bugs/damaged-head-stops-shards.md)
- [A primary whose disk hung kept its shard](bugs/hung-disk-keeps-primary.md)
- [A node whose disk hung did not stop](bugs/hung-disk-blocks-stop.md)
- [A replica on a disk that failed its reads was never built elsewhere](bugs/unreadable-disk-kept-its-replica.md)
- [Two searches could spoil each other's look-up of an id](bugs/checked-ids-race.md)
- [A damaged owner record or head outlived its deleted index](bugs/damage-outlives-its-index.md)
- [The only way past a damaged log slot deleted the whole index](bugs/damaged-slot-no-way-out.md)
- [A damaged file of 32 MiB or more was served after a restart](bugs/large-file-served-unchecked.md)
- [Rot in a file of delete markers was copied under a fresh checksum](bugs/marker-rot-kept.md)
- [A page of another segment passed the checks of stored fields](bugs/page-of-another-segment.md)
- [A restart read every file before it served](bugs/restart-reads-every-file.md)
- [Rot in terms or doc values could outlive its disk](bugs/rot-became-permanent.md)
- [Rot under a running node was searched](bugs/rot-reaches-search.md)
- [A returning replica never served, since its stale view filled the disk](bugs/stale-view-fills-disk.md)
- [A restore that did not fit took a live index down](bugs/new-copy-fills-disk.md)
- [An update made rot on the primary's disk permanent](bugs/update-keeps-damage.md)
- [The watch over files took a failed open for damage](bugs/watch-takes-failed-open-for-damage.md)
- [A deleted segment kept its room for minutes](bugs/deleted-segment-keeps-its-disk.md)
- [Deletes on a nearly full disk failed the primary in a loop](bugs/deletes-fail-full-primary.md)
- [A `_forcemerge` that could not fit was refused only after 30 s](bugs/forced-merge-without-room-waits.md)
- [A disk that another program filled stopped gets and searches](bugs/full-disk-stops-searches.md)
- [One small disk had writes refused while other nodes had room](bugs/full-node-keeps-its-copies.md)
- [A large merge had writes refused on a nearly full disk](bugs/merge-refuses-writes.md)
- [A loss of power in a download was blamed on the bucket](bugs/power-loss-blamed-the-bucket.md)
- [A copy that returned to a few old files filled its disk](bugs/returning-copy-fills-disk.md)
- [A rewind that did not fit filled the disk, again and again](bugs/rewind-fills-disk.md)

### Snapshots and restores

- [A switch doubled a schedule beyond the limit of snapshots](bugs/switch-doubles-schedule.md)
- [A snapshot that spanned a switch had the alias on no index](bugs/snapshot-loses-moved-alias.md)
- [Schedules stopped at 500 snapshots, while health stayed green](bugs/schedules-stop-at-limit.md)
- [Scheduled snapshots were deleted within their retention](bugs/scheduled-snapshots-are-deleted.md)
- [Two indices had the same names for their scheduled snapshots](bugs/scheduled-snapshot-names-collide.md)
- [A raised retention was forgotten if the schedule was removed at once](bugs/raised-retention-goes-with-schedule.md)
- [One snapshot or restore held up the cleanup of every index](bugs/job-holds-all-cleanup.md)
- [One stuck snapshot or restore stopped every schedule](bugs/stuck-snapshot-stops-schedules.md)
- [A rebuild's target was snapshotted and rewound while half built](bugs/half-built-index-was-kept.md)
- [A backup bucket took no copy once a cluster had started on it, and had no limit](bugs/backup-refuses-after-a-look.md)
- [A damaged list of pins was never written again](bugs/damaged-pins-stay.md)
- [A damaged snapshot record kept every shard's garbage](bugs/damaged-snapshot-keeps-garbage.md)
- [A restore kept a setting that it was told to ignore](bugs/ignored-setting-needs-prefix.md)
- [A key from a test of the store closed a backup bucket](bugs/probe-key-closes-backup.md)
- [A waiting restore answered 200 with no shard restored](bugs/restore-answers-200-early.md)
- [A deleted index did not fit the nodes that had just held it](bugs/restore-refused-for-room.md)
- [A write landed by an alias's old meaning after a restore had changed it](bugs/restore-skips-barrier.md)
- [A restore by the high-level client left out a snapshot's closed indices](bugs/restore-skips-closed.md)
- [A restore dropped an alias, or refused a sound snapshot for one](bugs/restore-spoils-aliases.md)
- [A restore of a damaged snapshot never answered](bugs/restore-waits-for-ever.md)
- [Deleting `*,-monthly-*` also deleted the snapshots that it excluded](bugs/snapshot-exclusion-ignored.md)
- [A restore brought back no template](bugs/snapshot-loses-global-state.md)
- [A node founded a cluster on a backup, and cleaned it up](bugs/backup-founds-cluster.md)
- [A retention of `1M` deleted snapshots after a minute](bugs/months-read-as-minutes.md)
- [A deleted index's last snapshot took its successor's retention](bugs/replaced-index-loses-last-snapshot.md)
- [A restore left a script and a search template under one id](bugs/restore-keeps-script-of-same-id.md)
- [A deletion under a slow clock cost the index its last snapshot](bugs/slow-clock-expires-last-snapshot.md)
- [Scheduled snapshots ended each controller in turn](bugs/snapshots-copied-every-set.md)

### Scripts

- [A script under `must_not` ran before its guard](bugs/excluding-script-runs-first.md)
- [A bulk of slow scripts held its shard](bugs/slow-scripts-hold-shard.md)
- [Scripts gave other values than Painless, in silence](bugs/scripts-differ-from-painless.md)
- [A script's objects were printed and hashed after its meters had stopped](bugs/script-objects-outlive-their-meters.md)
- [One call of the script library could run for ever](bugs/script-library-outruns-its-steps.md)
- [A script on a large document got 429 for ever](bugs/script-429-never-clears.md)
- [A cast dropped the high bits of an `unsigned_long`](bugs/cast-of-unsigned-long-drops-bits.md)

### History

- [A rewind that was sent again got a task that was then dropped](bugs/repeated-rewind-is-dropped.md)
- [A deletion missed a clone whose record was on its way](bugs/deletion-misses-unrecorded-clone.md)
- [Going back to 0.4.0 deleted a history that had been mended](bugs/way-back-deletes-mended-history.md)
- [A write that a failover left in doubt was missing from the history's counts](bugs/history-misses-write-in-doubt.md)
- [A rewind was accepted, and then dropped as given up](bugs/accepted-rewind-is-dropped.md)
- [A clone that its client had given up came after its deletion](bugs/given-up-clone-comes-late.md)
- [A rewind has to choose, where a clock went back](bugs/rewind-under-a-clock-that-went-back.md)
- [A retention that went during a takeover stopped the shard's history for the term](bugs/cancelled-reading-stops-a-history.md)
- [A rewind asked for a definition that cleanup had rightly deleted](bugs/rewind-needs-deleted-definition.md)
- [A rewind lacked a mapping that no write had used yet](bugs/rewind-misses-mapping-change.md)
- [An outdated list made the next primary delete the whole history](bugs/outdated-list-deletes-history.md)
- [A lost log slot cost all rewinds for up to ten minutes](bugs/lost-slot-costs-rewinds.md)
- [A history that began under a fast clock refused every rewind](bugs/history-begins-tomorrow.md)
- [One bad bit deleted a shard's whole history, and a refused list stopped its failover](bugs/damaged-history-is-deleted.md)
- [A clone whose node had died came after its deletion](bugs/resumed-clone-comes-late.md)
- [A rewind lacked writes after a brief step of the clock, and did not say so](bugs/clock-step-inside-a-chapter.md)
- [A primary that passed to a node whose clock had stepped ahead deleted its history](bugs/new-term-forgets-the-clock.md)
- [A repeated rewind did not find its task through a node whose clock was ahead](bugs/repeated-rewind-goes-by-clock.md)
- [A rewind lost its `clock_went_back` when its node died](bugs/resumed-rewind-forgets-clock-warning.md)

### Rebuilds

- [Only an admin's export noticed a half-filled target](bugs/writer-exports-half-filled-target.md)
- [A rebuild filled its disk past the point at which it should wait](bugs/rebuild-overshoots-disk-guard.md)
- [A left-out document counted as deleted after a delete with its version](bugs/left-out-after-a-delete.md)
- [A bulk took an unrelated index for the rebuild of its own](bugs/first-rebuilds-look-related.md)
- [A left-out document counted as deleted if its older copy had its version](bugs/left-out-same-version.md)
- [A change to a rebuild's source overrode a setting that the request had given](bugs/source-overrides-asked-setting.md)
- [A switch emptied an alias whose filter named its index](bugs/switch-changes-filter-on-index.md)
- [The target of a rebuild from 0.4.0 could not be opened](bugs/upgraded-target-cannot-open.md)
- [A split was acknowledged with no target](bugs/split-acknowledged-without-target.md)
- [A half-copied index was opened without being named](bugs/restore-opens-half-index.md)
- [A left-out document counted as deleted, or as never written](bugs/left-out-marker.md)
- [A wildcard found each document twice during a rebuild](bugs/wildcard-finds-rebuild-twice.md)
- [A template overrode a rebuild's source](bugs/template-overrides-rebuild.md)
- [A switch undid settings, and lifted a block](bugs/switch-undoes-settings.md)
- [At a switch, a bulk's delete removed what its later item had created](bugs/switch-reorders-bulk.md)
- [A split waited for ever for a document that no longer fitted](bugs/split-waits-for-refused-document.md)
- [A split was shown as running when its target no longer got writes](bugs/split-shown-running-after-its-end.md)
- [A split read an old index's analysis by new rules](bugs/split-changes-old-analysis.md)
- [A rebuild stopped for good, and said "following"](bugs/rebuild-stalls-silently.md)
- [A rebuild's target forgot deletes](bugs/rebuild-forgets-deletes.md)
- [A document that a rebuild left out forgot its version](bugs/left-out-document-forgets-version.md)
- [A job reported success though its alias had moved under it](bugs/job-ends-well-half-done.md)
- [A target's history began after the switch had answered](bugs/history-begins-after-switch.md)
- [A half-copied index answered as if it were whole](bugs/half-copied-index-answers.md)
- [Deleting a rebuild's source left half an index to answer searches](bugs/deleted-source-leaves-half-index.md)
- [A split whose target needed over 10 s tried for ever](bugs/slow-split-tries-for-ever.md)
- [`_seq_no` had gaps in a rebuild's source after the switch](bugs/seq-no-gaps-after-a-switch.md)
- [A rebuild's markers shared their names with users' ids](bugs/markers-among-ids.md)
- [A half-filled target stayed open if its definition was damaged when its rebuild ended](bugs/damaged-target-stays-open.md)
- [A rebuild did not give an index of 0.3.0 the newer types](bugs/rebuild-keeps-old-edition.md)
- [A rebuild or rewind made an index whose set of synonyms did not exist](bugs/rebuild-names-missing-set.md)

### The catalog and aliases

- [A refresh waited up to 33 s after any new index or alias](bugs/refresh-waits-too-long-for-names.md)
- [A clone answered 200 at its timeout, and was then dropped](bugs/timed-out-clone-is-dropped.md)
- [A deletion that had timed out took the next index of its name](bugs/timed-out-change-lands-late.md)
- [An answer through an old alias was reported as fresh](bugs/staleness-hides-old-alias.md)
- [A new primary answered a get through an alias that had moved](bugs/new-primary-skips-alias-of-get.md)
- [A failed alias swap undid its acknowledged rollback](bugs/late-swap-undoes-rollback.md)
- [A failed deletion took away what "already exists"](bugs/already-exists-leaves-delete-in-doubt.md)
- [A search through an alias got a 404 when it had no time left to start again](bugs/alias-404-with-no-time-left.md)
- [An alias or pattern got a 404 when one index behind it was deleted](bugs/alias-loses-index-404.md)
- [An aggregation's answer compiled synonyms on a network thread](bugs/answer-compiles-on-network-thread.md)
- [Writes that added a field failed for as long as one node could not write the catalog](bugs/catalog-fails-for-one-node.md)
- [A node that could not write the catalog stayed primary if the one peer that it asked could not either](bugs/catalog-trial-asks-one-peer.md)
- [One damaged definition kept every node from starting](bugs/damaged-definition-stops-cluster.md)
- [A bucket that had lost its catalog was taken for an empty one](bugs/lost-catalog-starts-anew.md)
- [One call with 30,000 alias actions held up every new field](bugs/many-aliases.md)
- [A cut-off node left a new index out of a pattern](bugs/new-index-missed-by-pattern.md)
- [A catalog change that was queued when its node paused was made however late](bugs/queued-change-outlasts-a-pause.md)
- [A read-only index took any settings that came with its block](bugs/read-only-took-settings.md)
- [A bulk's refused items held up other indices' new fields](bugs/refused-items-hold-catalog.md)
- [A repeated alias swap was acknowledged without its barrier](bugs/repeated-swap-skips-barrier.md)
- [One filter for many aliases held up the catalog](bugs/shared-filter-stalls-catalog.md)
- [Small changes of mappings passed the catalog's limit without end](bugs/small-mapping-changes-add-up.md)
- [Settings were stored with other text than was accepted](bugs/stored-settings-differ.md)
- [Health said nothing of a definition that did not compile](bugs/uncompilable-definition-unreported.md)
- [A deletion whose node died told nobody, and later writes were lost](bugs/untold-deletion-takes-writes.md)
- [A woken or cut-off node read by an old alias](bugs/woken-node-old-catalog.md)
- [Settings copied from OpenSearch were refused, so elasticdump built the wrong index](bugs/copied-settings-refused.md)
- [A node could go by a catalog that lacked an acknowledged change](bugs/change-missed-a-node.md)
- [A refresh succeeded without a live node that it could not tell](bugs/refresh-gives-up-on-a-live-node.md)
- [A process confirmed a change of the catalog for its namesake](bugs/namesake-confirms-a-change.md)
- [An older catalog that was put back erased what came after it](bugs/older-catalog-erases-later-indices.md)

### Membership and the controller

- [A change of the catalog missed a controller that had left its own layout](bugs/controller-left-its-own-layout.md)
- [A leaked certificate kept its open connections](bugs/removed-authority-keeps-connections.md)
- [A node stayed aside for 100 s among nodes that were as starved](bugs/aside-among-starved-nodes.md)
- [A primary moved for an order that was never stored](bugs/move-before-stored-order.md)
- [A node without the store passed `/_ready` while it refused everything](bugs/ready-while-cut-off.md)
- [A rebuilt key of the roll forgot a vote that a round still counted](bugs/rebuilt-roll-key-forgets-vote.md)
- [A writer that returned was handed thousands of primaries at once](bugs/returning-writer-holds-writes.md)
- [Starved nodes fail each other over](bugs/starved-nodes-depose-each-other.md)
- [One key of the roll that could not be mended stopped every election](bugs/unmendable-roll-key-stops-all.md)
- [A node started beside running nodes of 0.1.0 or 0.2.0](bugs/upgrade-beside-first-releases.md)
- [A controller behind a one-way cut kept its office](bugs/one-way-controller-keeps-office.md)
- [A node whose machine was suspended carried out requests that had been given up](bugs/suspended-machine-saw-no-pause.md)
- [A node that returned at a new address took its old entry for a running node](bugs/node-takes-its-old-entry-for-another.md)
- [A controller that could not call out counted every node out, and kept its office](bugs/mute-controller-keeps-office.md)
- [A node that knew it was absent acknowledged changes](bugs/absent-node-acknowledges.md)
- [A process that got its name back did not wait for a twin that was absent](bugs/absent-twin-misses-refresh.md)
- [A node that had not joined acknowledged changes that it told to nobody](bugs/acknowledged-before-joining.md)
- [A cluster on a copy of a bucket called the original's nodes](bugs/clone-calls-original.md)
- [A clone of a machine answered beside its original](bugs/clone-skips-the-lease.md)
- [An outage of the store let a clone take a running cluster for gone](bugs/clone-wins-by-an-outage.md)
- [A controller that alone cannot write the roll stays in office (open)](bugs/controller-cannot-write-roll.md)
- [Two controllers stayed in office when one could not write its beat](bugs/controller-that-cannot-beat.md)
- [A node without the store became the controller](bugs/controller-without-the-store.md)
- [A node that kept restarting held up the first placement](bugs/crash-loop-holds-first-placement.md)
- [A damaged copy of the roll stayed, and could bring back an old roll](bugs/damaged-roll-stays.md)
- [With no controller, deleting one index stopped the writes of all others](bugs/deletion-without-a-controller.md)
- [A dropped node exited if it returned while the others lacked the coordinator](bugs/dropped-node-exits.md)
- [A dropped node could not return while the coordinator was down (partly open)](bugs/dropped-node-needs-coordinator.md)
- [The side that a partition had dropped used an old alias](bugs/dropped-side-returns.md)
- [An expelled node took its name back while it stopped](bugs/expelled-node-registers-again.md)
- [While the roll failed, a restarted node made refreshes take 10 s](bugs/failing-roll-slows-refreshes.md)
- [One failing key stopped every search after a change of controller](bugs/failing-roll-stops-searches.md)
- [While the roll failed, one side of a partition answered by an old alias](bugs/failing-roll-two-controllers.md)
- [A frozen side that had been dropped took the roll back](bugs/frozen-side-retakes-roll.md)
- [Nodes without the coordinator kept the restarted rest from electing a controller](bugs/half-the-nodes-block-restart.md)
- [Health stayed green with no controller, and a cut-off node stayed ready](bugs/health-and-readiness-without-a-controller.md)
- [A roll that waited for `/_ready` took a shard down](bugs/ready-with-nothing-loaded.md)
- [A change did not wait out a node that became absent during it](bugs/late-absence-skips-lease.md)
- [A dead cluster's late write made the restoring node exit](bugs/late-roll-expels-node.md)
- [A node that moved to another cluster joined the two](bugs/moved-node-joins-two-clusters.md)
- [A process that got its name back did not wait out its twin](bugs/name-taken-back-skips-wait.md)
- [A roll that was read long ago made healthy nodes refuse](bugs/old-roll-refuses.md)
- [One node without the coordinator kept the restarted majority from starting](bugs/one-node-blocks-restart.md)
- [A paused cluster woke and served beside its successor](bugs/paused-cluster-wakes.md)
- [A replaced node woke and served beside its twin](bugs/replaced-node.md)
- [A node that restarted inside a partition acknowledged changes alone](bugs/restart-founds-cluster.md)
- [A side for which the roll failed answered by an old alias](bugs/roll-fails-on-one-side.md)
- [The whole cluster depended on one key](bugs/roll-has-one-key.md)
- [A change of the roll that had lost could undo the one that had won](bugs/roll-loser-comes-back.md)
- [With no controller, reads of the roll starved the replicas under a low cap](bugs/roll-reads-starve-replicas.md)
- [A second cluster started beside one that had no controller](bugs/second-cluster-unnoticed.md)
- [A slow name server had healthy nodes taken for dead](bugs/slow-name-server.md)
- [A starting node listed no nodes](bugs/sniff-lists-no-nodes.md)
- [A replaced process could use the old catalog after a change was acknowledged](bugs/twin-missed-a-change.md)
- [A replaced process answered without a refreshed write](bugs/twin-missed-a-refresh.md)
- [A second cluster started on a bucket in use](bugs/two-clusters-one-bucket.md)
- [One partition gave two controllers, and each side used old aliases](bugs/two-controllers.md)
- [A writer that ended while there was no controller stayed down](bugs/writer-ends-without-a-controller.md)
- [A process that had lost its name could confirm a refresh](bugs/replaced-process-confirms-a-refresh.md)
- [In an outage, searches could be refused before their proofs ended](bugs/vouching-ends-before-proofs.md)
- [Two failing keys of the roll stopped every search, or a restarted node](bugs/two-roll-keys-stop-searches.md)
- [A change of the roll could be missed if one key was lost while another failed](bugs/roll-under-two-faults.md)
- [A node on a clone of a machine's memory served beside its original](bugs/memory-clone-passes-for-a-restart.md)
- [A lost key of the roll passed for one that had never existed](bugs/lost-roll-key-passes-for-new.md)
- [A controller that was cut off went on giving orders](bugs/outnumbered-controller-gives-orders.md)
- [One failing key of the roll kept a new cluster from starting](bugs/failing-roll-key-stops-first-start.md)
- [One date far ahead hid later freezes](bugs/far-date-hid-later-freezes.md)
- [A machine that was frozen with its clocks carried out an old write over a newer one](bugs/frozen-machine-writes-late.md)
- [After a restart, four disks stayed full while four others were nearly empty](bugs/large-shards-share-a-disk-after-a-restart.md)
- [A clock that was wrong from a node's start deleted keys, snapshots, histories and results](bugs/one-wrong-clock-deletes.md)
- [A running node's clone served beside it for ever](bugs/running-clone-serves-for-ever.md)

### Orders, drains and moves

- [An acknowledged move was never made](bugs/acknowledged-move-was-dropped.md)
- [A move that had begun got a 400](bugs/repeated-move-refused.md)
- [A drain was forgotten when a partition healed](bugs/heal-forgets-orders.md)
- [Of two abandoned orders a few milliseconds apart, the later was dropped](bugs/later-order-dropped.md)
- [After a lost campaign, orders get a 503 until the coordinator returns (open)](bugs/lost-campaign-stalls-orders.md)
- [A moving copy was dropped as soon as its replacement died](bugs/move-dropped-the-old-copy.md)
- [A planned move turned an item's 4xx into a 503](bugs/move-turns-refusal-into-503.md)
- [A planned move held writes while the shard flushed](bugs/move-waited-for-a-flush.md)
- [An order was dropped if the controller had just fallen silent (open)](bugs/order-dropped-by-silent-controller.md)
- [An order was dropped if its client disconnected while the controller changed (partly open)](bugs/order-dropped-in-election.md)
- [A drain whose client disconnected was dropped](bugs/order-dropped-on-disconnect.md)
- [A drain that waited on a cut link undid its own end](bugs/order-held-on-a-link.md)
- [Moves and drains were forgotten in a restart of the whole cluster](bugs/orders-forgotten-in-a-restart.md)
- [A drain that waited in a paused node undid its own end](bugs/paused-drain-undoes-its-end.md)
- [A move or failover gave the primary to a copy that lacked a large merge](bugs/primary-went-to-a-lagging-copy.md)
- [On overloaded cores a planned hand-over holds writes for over 1 s (open)](bugs/slow-hand-over.md)
- [A stopping node waited 30 s for a takeover that could not finish](bugs/stop-waits-for-stuck-takeover.md)
- [Two copies that could not be loaded held up every drain](bugs/stuck-moves-blocked-drains.md)
- [A woken controller overwrote its successor's roll](bugs/woken-controller-overwrites-orders.md)

### Mappings

- [A reader could go on with a writer's scroll of hidden fields](bugs/reader-continues-hidden-scroll.md)
- [Collapsed groups ignored `hidden_source`](bugs/groups-ignore-hidden-source.md)
- [A later template made a nested field a plain object](bugs/template-turns-nested-into-object.md)
- [A template's dotted field won over the request's](bugs/template-dotted-name-beats-request.md)
- [Odd values that OpenSearch takes were refused or dropped](bugs/odd-values-refused-or-dropped.md)
- [Readers could see what `_source.excludes` hides](bugs/hidden-source-shows.md)
- [A reader could look up a hidden field through `_count`](bugs/count-shows-hidden-field.md)
- [A rebuild guessed the types of fields that its source had mapped](bugs/rebuild-forgets-fields.md)
- [A number for a date was read as milliseconds, whatever the field's format](bugs/date-number-read-as-millis.md)
- [`YYYY-MM-DD` read 5 March as 5 January, and `yyyy-QQ` every quarter as the first](bugs/date-pattern-slips.md)
- [A `copy_to` target that could not be a field held up its bulks](bugs/long-copy-to-stalls.md)
- [`PUT _mapping` took changes that spoil stored values](bugs/mapping-update-spoils-values.md)
- [Dates with week fields were misread when two threads parsed at once](bugs/week-dates-race.md)

### Synonyms and analysis

- [Four more ways for one text or source to fill the heap](bugs/analysis-siblings.md)
- [A second `synonym_graph` filter read its rules without the first](bugs/chained-synonyms.md)
- [A second list of synonyms lost an entry that the first one touched](bugs/chained-synonyms-lost-entry.md)
- [With two `synonym_graph` filters at indexing, `match` missed its own text](bugs/chained-synonyms-match-misses.md)
- [Words whose only synonym is a stop word counted as one](bugs/dropped-synonym-lowers-minimum.md)
- [One word of a synonym matched alone, beside a stop word](bugs/gap-splits-synonym.md)
- [The endings in a text's further readings ended a node](bugs/hidden-endings-end-node.md)
- [A text missed itself if it was indexed through a graph](bugs/indexed-synonyms-phrase.md)
- [One unusable entry dropped a whole lenient synonym rule](bugs/lenient-synonyms-dropped-rule.md)
- [A long phrase got a 400 if it was highlighted](bugs/long-own-phrase-highlight.md)
- [A `mapping` character filter with long rules was not metered](bugs/mapping-rules-unmetered.md)
- [A text searched as it was indexed lowered `minimum_should_match`](bugs/own-phrase-lowers-minimum.md)
- [A phrase that was found as it was indexed had no highlight](bugs/own-words-hit-not-highlighted.md)
- [A text missed itself if `stop`, `unique` or `shingle` followed the synonyms](bugs/own-words-lost-after-synonyms.md)
- [One word met a `minimum_should_match` of 2](bugs/own-words-meet-any-minimum.md)
- [Searching a text as it was indexed used up clauses](bugs/own-words-use-up-clauses.md)
- [Searching a text "as it was indexed" gave wrong hits](bugs/own-words-wrong-hits.md)
- [`\G` in a pattern matched at every place](bugs/pattern-last-match-anchor.md)
- [A `=>` rule removed words that a query still needed](bugs/replacing-synonyms-among-forms.md)
- [A chain of token filters ended a node, or never ended](bugs/runaway-analysis.md)
- [A list that many analyzers named was compiled for each](bugs/shared-lists-compiled-again.md)
- [`edge_ngram` cut a synonym that had a short word](bugs/short-gram-cuts-synonym.md)
- [A phrase with `slop` and several synonyms was refused](bugs/sloppy-synonyms-refused.md)
- [`lamp for*` found nothing](bugs/starred-stop-word-emptied-query.md)
- [`television*` found less than OpenSearch does](bugs/starred-synonyms-missed.md)
- [A split word matched without its short part](bugs/split-word-loses-short-part.md)
- [A stop word before a synonym changed hits and ranking](bugs/stop-word-changes-synonym-query.md)
- [A text missed itself if one of its stop words had a synonym](bugs/stop-word-synonym.md)
- [Each word with two equal forms doubled the lookup of a synonym](bugs/synonym-lookup-doubles.md)
- [The fix for stop words in synonyms refused phrases, missed one, and could end a node](bugs/synonym-paths-multiply.md)
- [A phrase with synonyms lost the gaps of its stop words](bugs/synonym-phrase-lost-gaps.md)
- [A phrase over overlapping synonyms ran for minutes after its timeout](bugs/synonym-phrase-outlives-timeout.md)
- [A text missed itself if a synonym started or ended with a stop word](bugs/synonym-stop-phrase.md)
- [`synonym_graph` lost the gaps and branches of the filters before it](bugs/synonyms-after-other-filters.md)
- [A text missed itself if two lists of synonyms shared one of its words](bugs/two-synonym-lists-share-a-word.md)
- [Analysis that yields little stopped a shard for minutes](bugs/uncounted-analysis-stalls-writes.md)
- [Wide unfinished phrases, each also searched as indexed, ended a node](bugs/wide-own-phrases-end-node.md)
- [Neither of two unusable synonym rules could be deleted](bugs/bad-rule-cannot-be-deleted.md)
- [A byte order mark made a comment a rule](bugs/byte-order-mark-made-a-comment-a-rule.md)
- [A set of synonyms could be deleted while the definition that named it was damaged](bugs/damaged-index-loses-its-synonyms.md)
- [A decompounder dropped the synonyms of compounds](bugs/decompounder-dropped-synonyms.md)
- [A synonym rule took effect after its deletion had answered 404](bugs/deleted-synonym-rule-comes-back.md)
- [A synonym ended before its shingle began](bugs/synonym-ended-before-its-shingle.md)
- [A set of synonyms that an index template named could be deleted](bugs/template-loses-its-synonyms.md)
- [Before shingles, a stemmed synonym and some combinations of synonyms were missed](bugs/joined-synonyms-missed-forms.md)

### Queries

- [A completion that 0.4.0 had cut stayed so when written again](bugs/completion-written-again-stays-cut.md)
- [A completion's last forms were dropped in silence](bugs/completion-forms-cut-in-silence.md)
- [`collate` dropped every phrase of a nested field](bugs/collate-misses-nested-objects.md)
- [An alias's or a hybrid query's filter only thinned out the nearest](bugs/filter-thins-out-nearest.md)
- [A query on `_index` was refused in a text query, an alias's filter and a job](bugs/index-field-refused.md)
- [A nested sort's filter ignored the field's similarity](bugs/nested-sort-ignores-similarity.md)
- [A nested `knn` filter mistook which fields a clause is about](bugs/knn-filter-misreads-fields.md)
- [One document filled several completions](bugs/document-fills-several-completions.md)
- [A completion that 0.4.0 took could not be replayed](bugs/old-completion-stops-shard.md)
- [A nested `knn` returned hits that its filter excludes](bugs/nested-knn-filter-on-wrong-level.md)
- [A score function failed on documents that no search can find](bugs/min-score-fails-on-dead-documents.md)
- [`more_like_this` found nothing in a field that `copy_to` fills](bugs/like-this-misses-copied-text.md)
- [The pages of one vector query repeated hits](bugs/knn-pages-repeat-hits.md)
- [`max_distance` had the other sign than in OpenSearch's engine `lucene`](bugs/inner-product-distance-sign.md)
- [A `knn` two levels deep matched one middle object of each document](bugs/deep-nested-knn-loses-hits.md)
- [A completion was not suggested for its own first word](bugs/completion-misses-own-prefix.md)
- [A lookup in `collate` was read before its parameters were filled in](bugs/collate-lookup-ignores-params.md)
- [`>5` on a query string's default field was taken for a word](bugs/bare-comparison-was-a-word.md)
- [Booleans were scored without the index's default similarity](bugs/booleans-ignore-default-similarity.md)
- [A boosted `min_score` had hits, but a total of 0 and empty facets](bugs/boost-dropped-from-min-score.md)
- [A boost made `query_string` ignore `minimum_should_match`](bugs/boost-drops-minimum-should-match.md)
- [A `boosting` query lost its boost around a `function_score`](bugs/boosting-loses-its-boost.md)
- [Copies of one checkpoint scored a `cross_fields` query differently](bugs/cross-fields-copies-differed.md)
- [A query of only exclusions matched nothing when two of them were equal](bugs/equal-exclusions-match-nothing.md)
- [A query string's `analyzer` lowercased a prefix on a keyword](bugs/keyword-prefix-analyzer.md)
- [Lowercasing turned a regular expression's `\D` into `\d`](bugs/lowercase-inverts-regexp-class.md)
- [Prefixes skipped `truncate`, and went through `pattern_replace`](bugs/prefix-normalizes-otherwise.md)
- [Beside an operator, a query string counted several words as one](bugs/query-string-minimum-counts-runs.md)
- [A script in a nested query matched nothing](bugs/script-misses-nested-objects.md)
- [`truncate` cut regular expressions short](bugs/truncate-cuts-regexp.md)
- [A filter far from a vector query lost most neighbours](bugs/far-filter-loses-neighbours.md)
- [A fuzzy text was refused for clauses that only repeat](bugs/repeated-fuzzy-words-refused.md)
- [A search of all fields left out completions](bugs/all-fields-skip-completions.md)
- [A normalizer took each piece of a pattern for a whole value](bugs/patterns-normalized-in-pieces.md)
- [A polygon across the date line was indexed as its opposite](bugs/date-line-polygon-as-its-opposite.md)
- [A range of days did not contain itself](bugs/days-did-not-contain-themselves.md)
- [`distance_feature` misread its origin](bugs/distance-feature-misread-its-origin.md)
- [Twelve levels of "three of these six" kept a core for good](bugs/nested-minimums-never-end.md)
- [`exists` in an old index parsed every source that lacked the field](bugs/old-exists-parses-every-source.md)
- [One polygon stopped its shard](bugs/one-polygon-stops-shard.md)
- [A place on a slanted border was missed](bugs/places-missed-slanted-borders.md)
- [A prefix that ignored case found less](bugs/prefix-ignoring-case-found-less.md)
- [A range ignored its index's `coerce`](bugs/range-ignored-coerce.md)
- [Shapes missed their own borders, and a second area hid the first](bugs/shapes-miss-their-borders.md)
- [Shapes met because two sides lay on one line](bugs/sides-on-one-line-met.md)
- [`terms_set` refused a stored script](bugs/terms-set-refused-a-stored-script.md)
- [A box with its south first had nothing in it, so a deletion removed what was inside](bugs/upside-down-box.md)
- [`ignore_malformed` skipped valid shapes, and `fields` showed skipped ones](bugs/valid-shape-skipped-as-malformed.md)
- [A facet with `missing` lost its kept counts](bugs/facet-with-missing-was-not-kept.md)
- [A forced promotion fenced an index that only shared an alias for reading](bugs/read-alias-fenced-a-stranger.md)
- [Writes were refused for memory that a refresh had freed](bugs/receipts-refused-for-freed-memory.md)
- [A `composite` ordered IP addresses as text](bugs/composite-ordered-addresses-as-text.md)
- [The terms of deleted documents used up `max_expansions`](bugs/deleted-terms-use-up-expansions.md)
- [A feature that asked for `_index` passed its validation, and failed in each search](bugs/feature-on-index-passes-validation.md)
- [A list of numbers counted as two clauses](bugs/lists-of-numbers-counted-twice.md)
- [One word of `combined_fields` met a minimum of two](bugs/one-word-met-a-minimum-of-two.md)
- [A pattern found values by text that their normalizer removes](bugs/pattern-finds-removed-text.md)
- [A pattern that split letters which the normalizer joins missed the value](bugs/pattern-splits-joined-letters.md)
- [A phrase with `slop` went by positions that synonyms had moved](bugs/sloppy-phrase-moved-words.md)
- [A phrase with `slop` read the source of every near miss](bugs/sloppy-phrase-read-every-near-miss.md)

### Searching

- [A highlight's size of -1 was refused](bugs/highlight-size-of-minus-one.md)
- [Inner hits left out the named queries of `post_filter` and `rescore`](bugs/inner-hits-omit-later-names.md)
- [A point in time read a liked document live under an empty routing](bugs/liked-document-under-no-key-or-several.md)
- [At feature level 1, a stale copy still answered a token after a switch](bugs/token-misses-switch-at-level-1.md)
- [A point in time read a liked document live under another routing key](bugs/liked-document-under-another-key.md)
- [Inner hits ignored the parameters that shape an answer](bugs/inner-hits-ignore-answer-parameters.md)
- [A search of an index name with date math found nothing](bugs/date-math-name-finds-nothing.md)
- [A hybrid search failed if two nodes in a row died between its rounds](bugs/hybrid-search-loses-two-nodes.md)
- [A search got a 503 just after a wiped node's refresh](bugs/refresh-before-own-proof.md)
- [A reopened copy served a checkpoint from before a refresh](bugs/reopened-copy-misses-a-refresh.md)
- [After a switch, a stale copy answered a token without its write](bugs/token-misses-switched-target.md)
- [A token did not cover the alias or the new index that its write went to](bugs/token-without-catalog.md)
- [A token got a 503 on a healthy index that refreshes seldom](bugs/token-with-a-distant-refresh.md)
- [Clearing the default staleness was acknowledged without a cut-off node](bugs/staleness-cleared-without-absent-node.md)
- [`more_like_this` of a missing document failed while the store was down](bugs/missing-liked-document-in-outage.md)
- [`more_like_this` read its document from another state than the search](bugs/liked-document-of-another-state.md)
- [A kept plan collated by the time of an earlier search](bugs/kept-plan-old-clock.md)
- [Every inner hit was explained as a deleted document](bugs/inner-hit-explained-as-deleted.md)
- [Highlighting many sentences outlived its timeout](bugs/highlight-of-sentences-never-stops.md)
- [A collapsed hit's group came from a later checkpoint](bugs/groups-of-a-later-checkpoint.md)
- [A warming copy was never asked, while the last warm one refused](bugs/warming-copy-never-asked.md)
- [A phrase that began with a stop word got a 503](bugs/phrase-after-a-stop-word.md)
- [An exclusion dropped empty elements that it did not touch](bugs/exclusion-drops-empty-elements.md)
- [Four fuzzy words could not be highlighted on a wide index](bugs/fuzzy-highlight-refused.md)
- [A fuzzy search was not stopped by its `timeout`](bugs/fuzzy-outlives-timeout.md)
- [A search with aggregations outlasted its timeout while its gatherer waited for a mapping](bugs/gatherer-waits-past-timeout.md)
- [Highlighting a phrase ran on after the timeout](bugs/highlight-outlives-timeout.md)
- [A hit had no highlight if a character filter had added its word](bugs/highlight-vanishes-under-padding.md)
- [One text with many words under a prefix failed a highlighted search](bugs/highlighted-prefix-too-many-clauses.md)
- [A search with `now` could get the answer of an earlier one](bugs/joined-search-old-clock.md)
- [One bad value failed a whole `_msearch`](bugs/msearch-fails-whole.md)
- [A search that allowed partial results got a 503 when its terms came late](bugs/partial-search-late-terms.md)
- [A search that allowed partial results waited 30 s and then gave no part](bugs/partial-search-waits-for-silent-node.md)
- [A phrase ran on after its timeout, and took every search thread](bugs/phrase-outlives-timeout.md)
- [A search with `timeout=1s` waited up to 60 s](bugs/search-outlasts-timeout.md)
- [A search that took over 10 s could never answer](bugs/slow-search-never-answered.md)
- [A slow search ran twice if a fast shard published meanwhile](bugs/slow-search-ran-twice.md)
- [Hits that were fetched in a second round had no `matched_queries`](bugs/named-queries-lost-in-fetch.md)
- [A crowd of slow searches timed out, and got no quick 429](bugs/slow-crowd-times-out.md)
- [A refusal of a search could be garbled](bugs/busy-node-garbled-reason.md)
- [An early-stopped model was scored with all its trees](bugs/early-stopped-model.md)
- [An ordinary search could wait for as long as a flood of slow ones lasted](bugs/evicted-search-never-starts.md)
- [Below feature level 3, a get with `realtime=false` ignored its token](bugs/get-ignores-its-token.md)
- [LightGBM took another branch on a logged value than the stored model did](bugs/logged-value-is-not-the-scored-one.md)
- [Some older answers did not say that they were old](bugs/older-answers-hide-their-age.md)
- [`_rank_eval` scored 0 for a search without stored fields](bugs/rank-eval-without-ids.md)
- [Many kinds of search went on for seconds after they were cancelled](bugs/searches-outlive-their-timeout.md)
- [A crowd of slow searches all timed out together](bugs/slow-crowd-gets-no-answers.md)
- [A template inside its limits held a thread for minutes](bugs/template-never-ends.md)
- [Three tags of templates were misread](bugs/template-tags-misread.md)
- [A model without names read the wrong features](bugs/unnamed-columns-read-wrong-features.md)
- [A withdrawn limit on staleness came back after a loss of power](bugs/withdrawn-staleness-came-back.md)
- [Under `refresh_interval: -1`, a stuck primary's copies hid a write for ever](bugs/write-never-due.md)
- [A cold node kept its first searches waiting for over 10 s](bugs/cold-node-passes-searches-over.md)
- [In an overload, some of several equal clients' searches passed and the rest waited long](bugs/equal-callers-wait-unequally.md)
- [An entrance whose clients' connections were all taken refused nothing](bugs/full-pool-hides-the-surge.md)
- [A full node left a fifth of its cores idle](bugs/lock-convoy-idles-cores.md)
- [Searches waited a second for a paced read of the catalog](bugs/searches-waited-for-a-paced-read.md)

### Aggregations

- [An alias's filter scored the hits under `global`](bugs/alias-filter-scores-global-hits.md)
- [The patterns of aggregations were compiled on the event loop](bugs/patterns-compiled-on-the-loop.md)
- [`top_hits` ignored the search's `rescore`](bugs/top-hits-ignores-rescore.md)
- [A composite page of ten buckets was refused for too many buckets](bugs/composite-page-too-many-buckets.md)
- [After a price changed in place, a composite counted documents in others' buckets](bugs/composite-miscounts-after-price-change.md)
- [Pages of a `composite` repeated a bucket for ever](bugs/composite-formatted-key-repeats.md)
- [A node with an older mapping showed buckets as those of an unmapped field](bugs/buckets-shown-by-old-mapping.md)
- [`extended_stats` drifted over many values](bugs/extended-stats-drifts.md)
- [A filter aggregation on `now` kept its first answer](bugs/filter-aggregation-froze-now.md)
- [`terms` and `cardinality` merged -0.0 with 0.0](bugs/negative-zero.md)
- [A kept count's correction lowered `sum_other_doc_count`](bugs/unwanted-term-corrected.md)
- [A `composite` over two types of one field never ended, or showed counts as `true`](bugs/composite-keys-of-two-types.md)
- [A facet got a 400 while its node was cold](bugs/cold-facet-got-a-400.md)
- [A facet gave one term the documents that had none](bugs/cold-term-takes-documents-without-one.md)
- [A facet inside another got a 400 while its node was cold](bugs/cold-facet-inside-a-facet.md)

### Scrolls, points in time and paging

- [A scroll id of 4,095 pages ago passed for the latest](bugs/old-scroll-id-passes-for-latest.md)
- [A point in time's pages repeated hits after an alias moved](bugs/point-in-time-follows-moved-alias.md)
- [Scrolls and points in time outlived a close or a deletion](bugs/scroll-outlives-close.md)
- [A point in time liked a live document](bugs/point-in-time-likes-live-document.md)
- [A boolean's sort value was refused as text](bugs/boolean-search-after-text.md)
- [A scroll or point in time went on reading a closed index](bugs/closed-index-read-by-view.md)
- [A point in time that had ended stopped cleanup for its whole keep-alive](bugs/ended-view-stops-cleanup.md)
- [Paging by score skipped hits when a filter required a searched word](bugs/filter-changed-rounding.md)
- [The high-level Java client's `_msearch` in a point in time was refused](bugs/msearch-point-in-time-refused.md)
- [A new field changed where the page of a point in time started](bugs/new-field-moves-page.md)
- [Each page of an older scroll compiled its mapping again for every shard](bugs/old-view-recompiles.md)
- [The aggregations of a point in time followed the newest mapping](bugs/point-in-time-aggregations-new-mapping.md)
- [A slow search used up its point in time's keep-alive](bugs/point-in-time-expires-under-search.md)
- [Sixty points in time used up the memory mappings of a node](bugs/points-in-time-exhaust-mappings.md)
- [A long scroll had too many ids to clear it with](bugs/scroll-ids-without-end.md)
- [A scroll ended early or repeated hits when its mapping changed](bugs/scroll-new-mapping.md)
- [A scroll repeated or skipped hits at one `unsigned_long`](bugs/scroll-rounds-unsigned.md)
- [A scroll whose second page was lost got a 404 when it asked again](bugs/scroll-second-page.md)
- [A scroll skipped a page when a request was sent again](bugs/scroll-skips-page.md)
- [A slow search ran twice, and a slow page used up its scroll's keep-alive](bugs/slow-search-outlasts-its-hold.md)

### Memory

- [Listings and jobs over many aliases ended a node](bugs/many-aliases-end-node.md)
- [Searches through large aliases, or many, ended a node](bugs/searches-through-aliases-end-node.md)
- [A rewind of many shards ran nodes out of heap](bugs/rewind-ends-nodes.md)
- [Replaying changes of nested offers ended every node](bugs/replay-of-edits-fills-heap.md)
- [Kept counts outlived their dictionary, and gave wrong facets or ended the node](bugs/kept-count-outlives-dictionary.md)
- [Seventy throttled jobs ended a node](bugs/jobs-end-node.md)
- [Aggregations were built anew for each shard, uncounted, and ended a node](bugs/aggregations-bound-uncounted.md)
- [Aliases within their limit, and small writes, ended a node](bugs/alias-copies-end-node.md)
- [The filters of aliases filled the heap](bugs/alias-filters-end-nodes.md)
- [Checked merges of a wide index ended a node](bugs/checked-merge-ends-node.md)
- [Uses that were each within their limit ended a node together](bugs/limits-add-up-past-heap.md)
- [Segments that were closed stayed in the heap, and ended a small node](bugs/closed-segments-end-node.md)
- [A crowd of large requests could all be refused](bugs/crowd-all-refused.md)
- [One document on an n-gram field ended its primary](bugs/document-ends-every-node.md)
- [A long filter under a `terms` aggregation got a 413, which 0.2.0 answered](bugs/filter-under-terms-refused.md)
- [The first segments of many wide shards filled the heap](bugs/first-segments-end-node.md)
- [Gets with `stored_fields` ended a node](bugs/get-stored-fields-ends-node.md)
- [A large document that fitted alone got a 413 beside others](bugs/large-document-refused-for-good.md)
- [One-word searches of all fields in a wide index ended a node](bugs/lent-dictionaries-end-node.md)
- [Long field names ended every node](bugs/long-field-names.md)
- [A sort by long keywords ended a node](bugs/long-keywords-sort.md)
- [`min_doc_count: 0` over long keywords ended a node](bugs/long-keywords-terms.md)
- [One long phrase on a wide index ended a node](bugs/long-phrase-ends-nodes.md)
- [A multi-get of 70 KB ended a node](bugs/mget-copies-url-lists.md)
- [An answer that could never fit got a 500 or a 429](bugs/no-room-wrong-status.md)
- [One value that hundreds of subfields showed ended a node](bugs/one-value-shown-by-many-fields.md)
- [A search that can never fit is told to try again](bugs/oversized-search-told-to-retry.md)
- [Facets with prefixes or fuzzy words were refused for memory that they never took](bugs/pattern-filters-refused.md)
- [A long quoted text on a wide index got a 413](bugs/quoted-text-refused.md)
- [A small bulk of new prices ended three nodes](bugs/rehearsal-ends-node.md)
- [`*,*,…` in an `_msearch` header took memory without bound](bugs/repeated-wildcards.md)
- [Acknowledged writes ended each node that replayed them](bugs/replay-ends-every-node.md)
- [One search ended each node that had a copy](bugs/search-ends-every-copy.md)
- [Searches that each fit alone could all be refused](bugs/searches-all-refused.md)
- [Replicas on a node with a smaller heap than their primaries' stopped serving](bugs/small-heap-replica.md)
- [The compiled synonyms of many indices ended a node](bugs/synonyms-of-many-indices.md)
- [Many `terms` filters in one search ended a node](bugs/terms-filters-end-node.md)
- [Connections with thousands of tiny headers ended a node](bugs/tiny-headers-end-node.md)
- [Filters with `match_phrase_prefix` ended a node](bugs/unfinished-phrase-filters-end-node.md)
- [An update of a large array ended its primary, and then the next](bugs/update-ends-every-node.md)
- [Many wide filters on a large segment ended a node](bugs/wide-clauses-end-node.md)
- [Searches at once over different wide indices ended a node](bugs/wide-searches-end-node.md)
- [Small segments of a wide index filled the heap](bugs/wide-segments-end-node.md)
- [Requests under way made a copy fail to open](bugs/requests-fail-a-copy.md)
- [A small heap refused a client's default bulk of deletes](bugs/small-heap-refuses-default-bulk.md)
- [Requests held models, sets and templates that nothing counted](bugs/attachments-held-uncounted.md)
- [Forty sellers and a blocklist ended a node](bugs/each-lead-opened-every-clause.md)
- [A model with an eighth of the allowed leaves got a 413](bugs/large-model-gets-413.md)
- [A query of 25 terms in 24 levels ended its node](bugs/layered-boosts-end-node.md)
- [Primaries and a dictionary were outside the ledger](bugs/primaries-outside-the-ledger.md)
- [One list of ids over many indices ended a node](bugs/queries-compiled-for-each-index.md)
- [A feed with a wrong date format ended a node, and again at each start](bugs/receipts-fill-the-heap.md)
- [A thousand deletes in each of a thousand shards ended a node](bugs/recent-markers-fill-the-heap.md)
- [Searches by detailed shapes ended a node, or outlived their time-outs](bugs/shape-searches-unmetered.md)
- [A set of synonyms ended every node, and again after each restart](bugs/synonyms-end-nodes-for-good.md)
- [A crowd of equal searches with a long list was refused to the last one](bugs/crowd-of-equal-lists-all-refused.md)

### HTTP and clients

- [`filter_path` emptied the error of a write or get by id](bugs/filter-path-empties-error.md)
- [A long `filter_path` held a network thread for seconds](bugs/filter-path-stalled-node.md)
- [A write was dropped if its client left during a first password check](bugs/first-write-dropped-on-disconnect.md)
- [The high-level Java client's multi-gets found nothing, and its creates were refused](bugs/high-level-client-stand-ins.md)
- [The Java clients threw on a missing index's error, and on `_stats`](bugs/java-clients-cannot-read-answers.md)
- [The high-level Java client could not use `flags` of `simple_query_string`](bugs/numeric-flags-refused.md)
- [A right password with a NUL byte appended was accepted](bugs/password-with-a-zero.md)
- [A paused node blamed its clients for stalled bodies](bugs/paused-node-blames-client.md)
- [Connections that sent probes and read nothing ended a node](bugs/pipelined-requests.md)
- [One accepted number made `pretty` and `filter_path` a 500](bugs/pretty-huge-exponent.md)
- [A planned restart reset connections](bugs/restart-resets-connections.md)
- [Silent connections shut out every user, or held the whole budget](bugs/silent-clients.md)
- [Ten small answers differed from OpenSearch's](bugs/small-differences.md)
- [A client that read a large answer steadily was cut off](bugs/steady-reader-cut-off.md)
- [Unfinished TLS handshakes had no limit](bugs/unfinished-handshakes.md)
- [Four differences from OpenSearch were meant, but not listed](bugs/unlisted-differences.md)
- [A 414 or 431 had no error body](bugs/unreadable-request-empty-error.md)
- [Too many trailers, or a bad chunk, got no answer](bugs/unreadable-trailers-unanswered.md)
- [Wrong passwords kept out every user whom a node had not yet seen](bugs/wrong-passwords-lock-out.md)
- [The high-level Java client could not read a bulk's 503](bugs/high-level-client-cannot-read-503.md)
- [The Kafka recipe brought deleted listings back, and doubled routed ones](bugs/kafka-recipe-loses-deletes.md)
- [The JavaScript bulk helper gives up on an idle cluster](bugs/long-bulks-at-once.md)
- [A store that took 1.5 s over a TLS handshake could not be reached](bugs/slow-store-handshake-times-out.md)

### Commands

- [A load with `--keep-existing` kept an id's first line](bugs/load-keeps-first-line.md)
- [An older export replaced what a load had stored](bugs/load-replaces-version-zero.md)
- [A load created a deleted index again](bugs/load-recreates-old-index.md)
- [A node that had not heard of a switch hid it from a load](bugs/load-misses-unheard-switch.md)
- [`--no-keep-existing` stored version 0 as 1](bugs/load-raises-version-zero.md)
- [A skipped line deleted the only document with its id](bugs/load-deletes-only-copy.md)
- [A later export did not replace all of an earlier one](bugs/later-export-keeps-old-documents.md)
- [`verify` passed over an outdated list of a history](bugs/verify-passes-outdated-history.md)
- [`verify` listed the nodes' probes as unreferenced](bugs/verify-lists-probes.md)
- [A load that met a rebuild's switch left ids twice](bugs/load-across-switch.md)
- [The export of a half-filled target passed for whole](bugs/export-of-half-filled-target.md)
- [`export` failed on an index with a small `max_result_window`](bugs/export-exceeds-result-window.md)
- [`verify` missed a lost log slot that only a history needed](bugs/verify-misses-unarchived-slot.md)
- [`verify` passed a history whose definition was damaged](bugs/verify-misses-history-definition.md)
- [A load kept an earlier hit in place of the last one](bugs/load-earlier-hit-wins.md)
- [An export lost its versions when it was loaded](bugs/export-load-drops-versions.md)
- [Two commands misjudged what they had done](bugs/command-misreads-its-repeat.md)
- [A client gave up while some nodes were running](bugs/client-gives-up-on-dead-nodes.md)
- [`export` and `load` waited for ever on a connection that fell silent inside an answer](bugs/command-waits-for-half-an-answer.md)
- [`status` and the other commands failed or stood with one node hung](bugs/commands-and-a-hung-node.md)
- [`copy-snapshot` did not check the manifests that it copied](bugs/copy-leaves-manifest-unchecked.md)
- [`copy-snapshot` reported success for a backup that could not be restored](bugs/copy-trusts-present-objects.md)
- [One accepted document failed the export of its index](bugs/export-deep-document.md)
- [An export lacked the fields that a mapping hides](bugs/export-lacks-hidden-fields.md)
- [`export` failed on documents of 40 KB](bugs/export-page-too-large.md)
- [The rest of a gzip input was dropped in silence](bugs/gzip-silent-end.md)
- [`load` doubled, overwrote or revived an item after it had skipped a line for its id](bugs/load-after-a-skipped-line.md)
- [`load` could not be run again through an alias of two indices](bugs/load-again-through-alias.md)
- [Behind a balancer, a try that `load` had given up overwrote a later line](bugs/load-behind-balancer.md)
- [`load` cut `10.99` to 10 and exited with 0](bugs/load-cuts-fractions.md)
- [`load` let a later line decide a new field's type](bugs/load-object-of-nulls.md)
- [`load` missed a cut fraction that was quoted or copied](bugs/load-quoted-fraction.md)
- [`load` lost one of two exported documents with one id, and exited with 0](bugs/load-skips-twin-id.md)
- [`load` turned half a surrogate pair in an id into `?`](bugs/load-surrogate-id.md)
- [`load` exited with 0, and a try that it had given up then overwrote a later line](bugs/load-try-in-doubt.md)
- [`sluice user` commands that overlapped lost each other's changes](bugs/user-commands-race.md)
- [`verify` called a sound bucket damaged when the store refused its keys](bugs/verify-calls-refusal-damage.md)
- [`verify` passed a damaged definition or list of borrowed objects](bugs/verify-misses-needed-objects.md)
- [`load` stored a bulk file as documents, and part numbers as dates, and exited with 0](bugs/load-misreads-files.md)
- [An export from OpenSearch lost data and exited with 0](bugs/export-loses-unstored-fields.md)
- [A load that was run again skipped an id's later line](bugs/resumed-load-skips-a-tie.md)
- [A copy for a cluster of 0.4.0 put its earlier backups out of its reach](bugs/copy-raises-backup-past-its-source.md)
- [An export replaced the link that named its file](bugs/export-replaced-a-link.md)
- [One byte order mark stopped an export](bugs/export-stopped-at-a-byte-order-mark.md)
- [A load refused a file of one product](bugs/load-refused-one-product.md)
- [A load stopped at a small result window](bugs/load-stopped-at-a-small-window.md)
- [A roll stopped a node while another was down](bugs/roll-stopped-a-second-node.md)
- [`verify` passed a bucket that had lost a rebuild's order](bugs/verify-passes-missing-order.md)

### Access and audit

- [A cancellation that took effect was logged as `rejected`](bugs/audit-calls-cancel-rejected.md)
- [The audit log left out what a request had changed](bugs/audit-omits-what-changed.md)
- [A boost for `_all` listed every team's indices](bugs/boost-lists-all-indices.md)
- [Bulks were audited by what they asked for](bugs/bulks-hide-from-audit-log.md)
- [A pattern or a switch changed an alias of another team's index](bugs/changes-reach-foreign-aliases.md)
- [A key that was made under a fast clock deleted valid keys](bugs/clock-jump-deletes-keys.md)
- [A key cloned an index that it could not read](bugs/clone-copies-unreadable-index.md)
- [An erasure left the old index's last snapshot for seven days](bugs/erasure-keeps-scheduled-snapshot.md)
- [Errors showed stored values to tasks, and to keys that may not read](bugs/errors-quote-stored-values.md)
- [Any key could push others' changes out of the audit log](bugs/key-pushes-changes-out-of-audit-log.md)
- [A `terms` lookup read another team's document](bugs/lookup-reads-through-new-alias.md)
- [After a rotation of keys, nobody in the team could follow its rebuild](bugs/new-key-cannot-finish-rebuild.md)
- [Beside release 0.6.0, a job that was kept with `keep_jobs` was cancelled](bugs/old-node-cancels-kept-job.md)
- [A refused search kept another team's point in time open](bugs/refused-search-extends-pit.md)
- [A revoked key's job went on if the list of keys was full](bugs/revoked-job-survives-full-list.md)
- [Valid tokens got 401s after their issuer changed a key but not its name](bugs/rotated-key-of-the-same-name.md)
- [A team's key deleted an admin's snapshots](bugs/team-key-deletes-backups.md)
- [A team's key created an index without its template's snapshots](bugs/team-turns-off-templates-schedule.md)
- [A token counted for ten minutes after its key was withdrawn](bugs/token-outlives-withdrawn-key.md)
- [A token with a hugely negative `exp` passed](bugs/token-with-negative-expiry.md)
- [Valid tokens got a 401 after an outage of their issuer](bugs/valid-token-gets-401-in-issuer-outage.md)
- [Tasks still quoted a value that a script had put in an odd place](bugs/tasks-quote-what-scripts-move.md)

### Regions

- [Followers and new indices passed the limits on shards, aliases and schedules](bugs/autofollow-passes-shard-limit.md)
- [`complete_until` kept a jump of the clock](bugs/complete-until-keeps-clock-jump.md)
- [An export from a restored old leader would have deleted documents](bugs/export-from-restored-leader.md)
- [A follower erased scripts, synonyms and models](bugs/follower-erases-scripts.md)
- [A follower of a read-only index could not be deleted, and `_history` hung](bugs/follower-of-read-only-index.md)
- [A follower took a restored bucket for its leader's future](bugs/follower-of-restored-bucket.md)
- [A follower answered from an index that its alias had left](bugs/follower-serves-old-alias.md)
- [A follower's snapshot lacked acknowledged writes](bugs/follower-snapshot-lacks-writes.md)
- [A forced promotion kept 84 of 3,000 documents and called that complete](bugs/forced-promotion-of-half-a-rebuild.md)
- [Deleting an index in the follower's region stopped every follower](bugs/freed-name-stops-the-mirror.md)
- [A get missed a write after a promotion](bugs/get-misses-write-after-promotion.md)
- [Health was green while an index refused every search](bugs/green-while-paused.md)
- [A leader's feature level would have raised its follower's](bugs/leader-raises-followers-level.md)
- [What was left behind could not be exported, or was seen twice](bugs/left-behind-cannot-be-exported.md)
- [Sending what was left behind undid writes](bugs/left-behind-undoes-writes.md)
- [The old leader was never fenced](bugs/old-leader-never-fenced.md)
- [A paused follower ignored a token](bugs/paused-follower-ignores-token.md)
- [A planned promotion fenced the leader and never opened](bugs/promotion-fences-and-never-opens.md)
- [A follower took a lost slot for the end of the log](bugs/reader-takes-lost-slot-for-the-end.md)
- [The second try at a rebuild was not followed](bugs/second-try-at-rebuild-not-followed.md)
- [A planned promotion lost a write after the leader had given up a slot](bugs/tail-outlives-given-up-slot.md)
- [Deletions of scripts went the wrong way around a promotion](bugs/deletions-around-a-promotion.md)
- [The follow back deleted a script that only the follower had deleted](bugs/follow-back-deleted-leaders-script.md)
- [One paused follower failed the snapshot of all indices](bugs/follower-failed-whole-snapshot.md)
- [What was left behind could not be sent after a rebuild](bugs/left-behind-after-a-rebuild.md)
- [What was left behind lacked deletes that found no document](bugs/left-behind-lacks-lone-deletes.md)
- [Nothing could be exported after two forced promotions](bugs/left-behind-twice.md)
- [Of a script that both regions changed, one version was gone](bugs/losing-script-was-replaced.md)
- [A new importer refused searches until its leader's next refresh](bugs/new-importer-waits-for-a-refresh.md)
- [An old leader that was put back from a backup led again](bugs/restored-old-leader-leads-again.md)
- [A forced promotion could leave a second snapshot](bugs/second-promotion-snapshot.md)
- [An alias came back from the other region with `is_write_index: false`](bugs/write-index-flag-comes-back.md)

### Upgrades

- [The changelog misstated how a sort's `missing` date is read](bugs/missing-date-change-unlisted.md)
- [Refuted: a restore could make documents of 0.1.0 pass for current](bugs/old-documents-taken-for-current.md)
- [An old index with very long field names does not open on the same heap (partly open)](bugs/old-long-names-do-not-open.md)
- [A node of the last release held the upgraded cluster's election](bugs/old-node-takes-election.md)
- [Documents of 0.1.0 sorted as infinitely far by a subfield or a `copy_to` target](bugs/old-places-sorted-as-far.md)
- [A write that 0.1.0 left unpublished is replayed by the newest mapping](bugs/old-write-newest-mapping.md)
- [A node ran without the flag that keeps JDK 25 from dropping locks](bugs/unsafe-compiler-flag.md)
- [A new node upgraded the bucket beside running old ones](bugs/upgrade-beside-old-nodes.md)
- [Two fixes changed what an old index's definition meant](bugs/upgrade-changes-readings.md)
- [The upgrade from 0.1.0 wrote half a surrogate pair as a question mark](bugs/upgrade-spoils-half-a-pair.md)
- [An alias's filter on `_index` was accepted while 0.4.0 could not run it](bugs/index-filter-at-level-1.md)
- [A backup bucket showed feature level 1, though it had no way back](bugs/backup-bucket-shows-old-level.md)
- [At feature level 2, a new node stored queries that release 0.5.0 cannot read](bugs/level-2-stores-new-queries.md)
- [A lost roll key of 0.5.0 let a second controller take office](bugs/old-roll-keys-have-no-marks.md)
- [At feature level 2, a resumed reindex forgot `require_alias`](bugs/resumed-reindex-drops-require-alias.md)
- [A stored retention in months refused new indices](bugs/stored-months-refused-new-indices.md)
- [Stricter checks of shapes stopped replays and updates](bugs/stricter-shapes-stopped-replays.md)

### Tests and checks

- [`sluice check` took a documented answer for a broken promise](bugs/check-refused-a-stopped-job.md)
- [An expected failure stopped a build by chance](bugs/busy-cluster-test-varies.md)
- [Checks were weaker than their promises](bugs/checks-weaker-than-promises.md)
- [A test of idle cores failed now and then](bugs/idle-cores-test-races.md)
- [One seed of the snapshots' simulator gave different runs](bugs/simulator-seed-runs-differ.md)
- [A test of a resumed update failed now and then](bugs/stepped-job-outruns-its-request.md)
- [Fuzzy totals differed from OpenSearch's after updates](bugs/fuzzy-totals-differ.md)
- [The sale day's generator ran out of descriptors, and left its cluster running](bugs/sale-day-runs-out-of-descriptors.md)
