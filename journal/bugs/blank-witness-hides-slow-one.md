# A witness that knew nothing hid one that was slow

**Found by** an independent test of [the wait for slow witnesses](slow-witnesses-hide-lost-slot.md).

**How it showed.** The store lost a log's last slot, and its writer died. One witness had been wiped and the other was paused. A get of the acknowledged document answered 404.

**Cause.** A takeover asked absent witnesses only if neither usual one was alive, and never asked an absent stand-in. A witness that joined or returned heard nothing until the next write.

**Fix.** A witness now says whether it has heard from the writer since it last started or was counted out. Unless a usual one or the writer's node has, the takeover waits for the absent among the first four candidates. A writer tells its count when it begins and at each new layout, so an idle one has witnesses too.

**What was dropped.** Always waiting for the absent would add 8 s to every failover in a lost zone. So a live witness that missed only the last notes, which no write waits for, is still believed. That is part of [what remains](lost-last-slot.md).

**Cost.** Two small calls for each writer at each layout, and a flag at the end of an answer. A failover waits up to 8 s if no usual witness has followed the writer and a candidate is silent.

**Test.** In `WitnessesTest`: `aBlankWitnessDoesNotHideASlowOne`, `anIdleWriterTellsAWitnessThatJoins` and `anAbsentWitnessHoldsUpNoTakeoverFromAWriterThatNeverWrote`.
