# Names that a Lucene engineer knows

**The problem.** A review of the design found that the code could not be read without first learning its private words: a `Podium` was a queue of hits, a `Summons` a heartbeat, and a `Census` the aggregation phase. Also, 44 class names stood for two or more things, such as `Receipts` for a witness's confirmations and for the outcomes of batches.

| Option | Verdict |
|---|---|
| Define the words in the glossary | Every reader pays for ever, and a search for `HitQueue` or `heartbeat` still finds nothing |
| Rename each class when it is next changed | Both vocabularies would stand side by side for years |
| Replace the text everywhere | Wrong for `Gate`, `Part`, `Plan`, `Shard` and the other names that are also ordinary words or other classes |
| **Rename by the compiler's symbols, all at once** | Chosen. About 190 classes with their variables, in about 730 files |

Words that the manual defines stay, since users meet them: writer, head, slot, seal, proof, roll, witness, chapter and waypoint. So do the throttles (`Pace`, `Pressure`, `GivingWay`), which are to be replaced and not renamed. No stored byte, message or metric changed.

**What went wrong.** Two old names became one in `ShardFields`, which the compiler caught. Replacing words in comments is not as safe as replacing symbols: the transport's "pulse" was a keep-alive and not a cancellation check, and only reading the difference showed that. `@param` tags do not follow their variables, and the linter finds only some of those.

Older entries of this journal use the old names.

| Package | Was | Is |
|---|---|---|
| `bench.bulk` | `Feed` | `BulkFeed` |
| `bench.sale` | `Demand` | `SaleDemand` |
| `bench.sale` | `Hardship` | `Scenario` |
| `bench.sale` | `Spell` | `SteadyPeriod` |
| `bench.sale` | `FrontDoor` | `LoadBalancer` |
| `bench.shop.model` | `Spellings` | `FuzzyModel` |
| `bench.verify` | `Answer` | `CheckedAnswer` |
| `blob` | `Errand` | `StoreRequest` |
| `blob` | `Chores` | `PeriodicSteps` |
| `blob` | `GiveUp` | `RetryLimit` |
| `blob` | `Trouble` | `FailureStreak` |
| `blob` | `Notice` | `HealthNotice` |
| `blob` | `Overdue` | `TimedOutTry` |
| `blob.s3` | `Deletes` | `DeleteBatch` |
| `capacity` | `Builders` | `CacheBuilders` |
| `catalog` | `Timetable` | `SnapshotTimetable` |
| `catalog` | `Holds` | `RetentionHolds` |
| `check.fault` | `Ordeal` | `IsolatedFault` |
| `check.history` | `Listing` | `CheckListing` |
| `check.history` | `Question` | `CheckQuery` |
| `check.judge` | `Bucket` | `BucketReplay` |
| `check.judge` | `Ledger` | `WriteSequence` |
| `check.load` | `Client` | `RecordingClient` |
| `check.load` | `Errands` | `StoryContext` |
| `cluster` | `Stamp` | `LayoutVersion` |
| `cluster.plan` | `Scales` | `GroupWeights` |
| `cluster.plan` | `Troubles` | `UnfitWriters` |
| `cluster.plan` | `Turns` | `MovePacer` |
| `cluster.plan` | `Homes` | `HomeGroups` |
| `cluster.plan` | `Loans` | `ReplicaLoans` |
| `cluster.plan` | `Trades` | `ShardSwaps` |
| `cluster.plan` | `Draft` | `LayoutDraft` |
| `cluster.plan` | `Demand` | `ShardDemand` |
| `cluster.plan` | `Moves` | `MoveGoals` |
| `cluster.plan` | `Searchers` | `SearchOnlyNodes` |
| `history` | `Chronicle` | `HistoryManifest` |
| `history` | `Retrospect` | `HistorySummary` |
| `history` | `WayBack` | `RewindPlan` |
| `history` | `Rereading` | `ConfirmedRead` |
| `index.writer` | `Place` | `DocLocation` |
| `job` | `Setbacks` | `RepeatedFailures` |
| `launch` | `Member` | `ClusterProcess` |
| `load` | `Quote` | `ExpectedWait` |
| `load` | `JobKind` | `SearchJobKind` |
| `load` | `SlowSeats` | `RunningSlowJobs` |
| `mapping.analysis` | `Meter` | `AnalysisMeter` |
| `membership` | `CallBack` | `ControllerCalls` |
| `membership` | `Contact` | `PeerContact` |
| `membership` | `Directive` | `OperatorOrder` |
| `membership` | `Heirs` | `Successors` |
| `membership` | `Mandate` | `ControllerLease` |
| `membership` | `OrderDesk` | `OrderService` |
| `membership` | `Participant` | `ClusterMember` |
| `membership` | `Presidency` | `LeaderState` |
| `membership` | `Reception` | `JoinReply` |
| `membership` | `Response` | `HeartbeatResponse` |
| `membership` | `RollKeeping` | `RollUpdater` |
| `membership` | `Steering` | `PlannerDriver` |
| `membership` | `Subordinate` | `FollowerState` |
| `membership` | `Summons` | `Heartbeat` |
| `membership` | `Surroundings` | `MemberHost` |
| `membership` | `Timing` | `MembershipTimes` |
| `membership` | `Verdicts` | `FailureDetector` |
| `node` | `NodeSurroundings` | `NodeMemberHost` |
| `node` | `DiskPulse` | `DiskWatchdog` |
| `node` | `Warmth` | `WarmthReporter` |
| `node` | `StatusBoard` | `StatusCache` |
| `query.score` | `Probe` | `MatchProbe` |
| `replication` | `TenureRequests` | `PrimaryTermRequests` |
| `replication.follow` | `Source` | `FollowedWriter` |
| `replication.publish` | `Tenure` | `PrimaryTerm` |
| `replication.publish` | `TenureLink` | `PrimaryTermLink` |
| `replication.publish` | `Farewells` | `PlannedStops` |
| `replication.publish` | `Departure` | `HandOverPreparation` |
| `replication.publish` | `Roster` | `TrackedCopies` |
| `replication.publish` | `Claim` | `WonTerm` |
| `replication.publish` | `Rounds` | `PublishWaiters` |
| `replication.takeover` | `Receipts` | `WitnessReceipts` |
| `replication.takeover` | `Succession` | `TermExpiry` |
| `rest` | `Intake` | `ArrivalStamper` |
| `rest` | `Lingering` | `LingeringClose` |
| `rest` | `Standstills` | `LoopStalls` |
| `rest` | `Surveys` | `CatalogScanThreads` |
| `rest` | `Survivors` | `DeletedIndexRetry` |
| `rest` | `Trail` | `ArrivalTrace` |
| `rest.byquery` | `Sighting` | `MatchInIndex` |
| `rest.byquery` | `Treatment` | `MatchAction` |
| `rest.byquery` | `Whereabouts` | `MatchIndices` |
| `script.library` | `Orders` | `Comparators` |
| `script.library` | `Slice` | `ListView` |
| `script.library` | `Chance` | `ClockAndRandom` |
| `script.runtime` | `Access` | `ElementAccess` |
| `script.runtime` | `Values` | `ScriptValues` |
| `search.answer` | `Premises` | `SearchInputs` |
| `search.best` | `Podium` | `HitQueue` |
| `search.best` | `Heat` | `BatchScorer` |
| `search.best` | `Sieve` | `RandomAccessFilter` |
| `search.best` | `Contenders` | `CompetitiveCondition` |
| `search.best` | `Contest` | `ShardScoreState` |
| `search.best` | `Effort` | `WalkBudget` |
| `search.best` | `Gate` | `FilteringCollector` |
| `search.best` | `Passes` | `ScorePasses` |
| `search.best` | `Scratch` | `PostingsBatch` |
| `search.best` | `Shard` | `CompetingShard` |
| `search.best` | `Sweep` | `TermSweep` |
| `search.best` | `KeptFinalists` | `TopHitsCache` |
| `search.best` | `KeptWalks` | `SortWalkCache` |
| `search.column` | `FieldsInUse` | `FacetFieldUsage` |
| `search.count` | `Census` | `AggregationPhase` |
| `search.count` | `KeptCounts` | `CountCache` |
| `search.count` | `KeptCount` | `CachedCount` |
| `search.count` | `Crew` | `ParallelTasks` |
| `search.count` | `Helpers` | `IdleThreads` |
| `search.count` | `Tier` | `SegmentTier` |
| `search.gather` | `Reception` | `CallReceiver` |
| `search.gather` | `Part` | `PartialResult` |
| `search.gather` | `Search` | `ResolvedSearch` |
| `search.laggard` | `Mates` | `GroupPeers` |
| `search.laggard` | `Suspicion` | `LatenessScore` |
| `search.lucene` | `Pulse` | `CancellationCheck` |
| `search.lucene` | `Kept` | `HitCaches` |
| `search.lucene` | `Finalists` | `CompetitiveMatches` |
| `search.lucene` | `Leaders` | `TopMatches` |
| `search.lucene` | `Shortlist` | `MatchListPolicy` |
| `search.lucene` | `Showing` | `MatchFeeder` |
| `search.lucene` | `SecondRanking` | `RescorePhase` |
| `search.lucene` | `Plan` | `CompiledRequest` |
| `search.lucene` | `Plans` | `CompiledRequests` |
| `search.match` | `Listing` | `MatchList` |
| `search.match` | `Question` | `NoteKey` |
| `search.match` | `Sifting` | `LookupClauses` |
| `search.match` | `Workbench` | `ScanBuffers` |
| `search.match` | `Hint` | `MatchHint` |
| `search.message` | `Findings` | `NodeResult` |
| `search.message` | `Task` | `SearchContext` |
| `search.serve` | `Billing` | `CallAccounting` |
| `search.serve` | `Results` | `ResultCache` |
| `search.term` | `KeptTerms` | `TermCache` |
| `search.term` | `Glossary` | `IndexTermStates` |
| `search.term` | `Lexicon` | `ShardTermStates` |
| `search.term` | `Desk` | `PostingsBuffer` |
| `search.term` | `Holding` | `PostingsLoader` |
| `search.term` | `Neighbours` | `FuzzyTerms` |
| `search.term` | `Places` | `TermLocations` |
| `search.term` | `Seat` | `SegmentSlot` |
| `search.term` | `Seating` | `SegmentSlots` |
| `search.term` | `Touched` | `ChangedPostings` |
| `search.term` | `Spelling` | `FuzzyWord` |
| `search.term` | `ImpactBar` | `MinCompetitiveImpact` |
| `search.total` | `KeptListings` | `MatchListCache` |
| `search.total` | `KeptTotals` | `TotalCache` |
| `search.total` | `Odometer` | `AmendmentCounter` |
| `search.total` | `Signature` | `ConditionKey` |
| `shard` | `Annalist` | `HistoryContext` |
| `shard` | `Snapshot` | `CommitPoint` |
| `snapshot` | `Arrears` | `OverdueSnapshots` |
| `snapshot` | `Jobs` | `SnapshotJobs` |
| `teststore` | `Peers` | `StorePeers` |
| `teststore.disk` | `ChangeLog` | `ChangeFile` |
| `teststore.disk` | `Contents` | `StoreContents` |
| `teststore.disk` | `Listing` | `KeyListing` |
| `teststore.disk` | `Write` | `ObjectWrite` |
| `teststore.fault` | `Latency` | `LatencyModel` |
| `teststore.protocol` | `Authenticator` | `SignatureVerifier` |
| `teststore.protocol` | `Exchange` | `S3Exchange` |
| `teststore.protocol` | `Operation` | `S3Operation` |
| `teststore.protocol` | `Pacer` | `TransferPacer` |
| `teststore.protocol` | `Reply` | `S3Reply` |
| `tool.copy` | `Vacancy` | `NoControllerCheck` |
| `tool.load` | `Documents` | `DocumentReader` |
| `tool.load` | `Moves` | `ReroutedIds` |
| `tool.load` | `NewFields` | `FieldTypeOrder` |
| `tool.load` | `Tally` | `LoadCounts` |
| `tool.load` | `Doubts` | `TriesInDoubt` |
| `transport.tcp` | `Traffic` | `LaneBytes` |
| `vector.nearest` | `Refinery` | `VectorRescorer` |
| `vector.nearest` | `ListSifter` | `SignFilter` |
| `warmup` | `Alone` | `SingleNodeCluster` |
| `warmup` | `Repertoire` | `SearchSample` |
| `warmup` | `RepertoireCalls` | `SearchSampleCalls` |
| `warmup` | `RepertoireFile` | `SearchSampleFile` |
| `warmup` | `Script` | `WarmUpRequests` |
| `warmup` | `Stage` | `ScratchNode` |
| `warmup` | `Wire` | `LoopbackNetwork` |
| `warmup` | `Settling` | `WarmUpMonitor` |
| `write.message` | `Postmark` | `SendTime` |
| `write.primary` | `PostmarkClock` | `SendTimeClock` |
| `write.primary` | `Receipts` | `BatchOutcomes` |
| `write.primary` | `Gists` | `RecordSummaries` |
| `write.primary` | `Busyness` | `WriteLoadDetector` |
| `write.primary` | `Held` | `LatestDocument` |
| `write.rebuild` | `Landing` | `RunOutcome` |
| `write.rebuild` | `Parties` | `RebuildIndices` |
| `write.rebuild` | `Setback` | `RetryCause` |
| `write.route` | `Courier` | `PrimaryDispatcher` |
| `write.route` | `Stamps` | `BatchStamps` |
| `write.route` | `Share` | `ShardShare` |
| `write.route` | `Age` | `RequestAge` |
| `write.route` | `Hold` | `HoldLimit` |
