# A history that began under a fast clock refused every rewind

**Found by** an independent test of clocks.

**How it showed.** The retention was set while the primary's clock was a day ahead for four seconds. Every rewind then got "its history begins at" tomorrow.

**Cause.** The first waypoint's stamp was taken as the earliest instant, whatever came after it.

**Fix.** A primary that finds all its waypoints in the future takes a new one at once. A later waypoint with a lower stamp is believed if the clock has stayed behind the earlier ones since. Believing the lowest stamp would not do: after a clock that was briefly behind, a rewind to before the history began would give a wrong state in place of a 400.

**Cost.** The second or two before the new waypoint cannot be reached.

**Test.** `HistoryFaultsTest.aHistoryThatBeganUnderAClockThatWasAheadServesOnceThatIsRight`, `WayBackTest.itBeginsAtALowerStampOnlyIfTheClockStayedLow`.
