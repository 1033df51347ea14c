# A team's key created an index without its template's snapshots

**Found by** an independent test of the fixes to access, before their release.

**How it showed.** With `snapshot.interval` of `0`, `-1` or null in the body, the request got 200.

**Cause.** A new index was compared with its template only if it had a schedule.

**Fix.** Creating an index needs an admin if it changes the schedule that a template gives. That is asked where templates are applied, since a clone rightly has none.

**Cost.** None.

**Test.** `EffectsTest.noTeamTurnsOffTheScheduleOfATemplate`.
