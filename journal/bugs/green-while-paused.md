# Health was green while an index refused every search

**Found by** a reading of the promises against their earlier versions.

**How it showed.** A paused or fenced index was green.

**Cause.** Red had kept its copies from moving and its nodes from being drained, and the cure had been to call it healthy.

**Fix.** Its copies still count as started, so they move. The index is yellow, and health names it. `sluice status` exits with 0 if nothing else is wrong, so a rolling restart goes on.

**Cost.** A script that waits for green in a region with such an index must wait for `sluice status` or `/_ready`.

**Test.** `RegionsIT.whatAForcedPromotionLeavesBehindIsExportedAndTheLeadPassesBack`.
