# A deletion on a pattern left its matches in a rebuild's target

**Found by** an independent test of [an earlier fix](many-aliases-stopped-pattern-job.md).

**How it showed.** A deletion on `items-*` began during a rebuild, and the alias `items` was switched before its end. It reported every match deleted, yet most stayed in the target.

**Cause.** The pattern passed over the target, which was following its source. But a job goes over at a switch only if its names match an alias.

**Fix.** An update or deletion that would not go over gets a 403, as in release 0.4.0. Going over anyway would leave the matches in the source, which the pattern reaches too.

**Cost.** Such a request must name the alias, or wait for the rebuild's end.

**Test.** `JobAtSwitchesTest.aJobThatWouldLeaveTheTargetBehindIsRefusedDuringARebuild`.
