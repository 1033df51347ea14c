# A rewind lacked writes after a brief step of the clock, and did not say so

**Found by** an independent test of the operator's tools.

**How it showed.** The clock was a day ahead for one write. A rewind to an instant after 20 further writes had none of them, and no `clock_went_back`.

**Cause.** The plan compared only each chapter's lowest and highest stamp, so it could not see a step inside the chapter that it cuts.

**Fix.** The primary reads that one chapter when it makes the plan. A flag in the chapter's entry would have saved the read, but needs a new format and would not cover the chapters that exist. The rewind still ends at the first later stamp, since that is a state that the shard has had.

**Cost.** One read for each shard of a rewind.

**Test.** `HistoryFaultsTest.aStepOfTheClockInsideOneChapterIsReported`.
