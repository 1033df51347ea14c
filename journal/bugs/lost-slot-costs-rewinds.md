# A lost log slot cost all rewinds for up to ten minutes

**Found by** reading. The manual admitted it.

**How it showed.** A slot that was lost before its records were in a chapter left a gap, and no instant from there to the next waypoint could be reached. A missing slot does not say whose records it had, so that hit every shard of its writer.

**Cause.** A gap was final, and waypoints kept to their timetable.

**Fix.** Records are numbered, so a gap goes once the chapters on its two sides turn out to follow each other. A primary that meets a gap in its own log takes a waypoint at once.

**What cannot be mended.** If the slot did have the shard's records, and the primary that held them in memory is gone, the states that they made exist nowhere. A checkpoint has only each document's last state. Replaying the later records without them would give a state that the shard never had, so such a rewind still fails with the slot's key. The next term's first waypoint ends that stretch, which is at most about a minute of writes.

**Cost.** Two chapters are read for each gap.

**Test.** `HistoryFaultsTest.aLostSlotCostsRewindsOnlyIfItHadRecordsOfTheShard`.
