# The log can pass its limit by a batch for each shard

**Not fixed, and no fix has been tried.**

**Found by** a full run of the tests, in one run of three.

**How it showed.** Under a stalled load the log passed its limit by 4.3 MB, where the test allows 4 MiB. Nothing was lost.

**Cause.** By reading: `PrimaryShard.write` asks for admission before it builds its batch, and nothing is reserved until the batch is appended. So two shards can both be admitted just below the limit.

**Test.** `StalledLoadIT`, which is unchanged and fails only sometimes.
