# A team's key deleted an admin's snapshots

**Found by** an independent test of keys and the audit log.

**How it showed.** With `manage` it set the retention to a second, and then deleted the index.

**Cause.** Every setting needed only `manage`.

**Fix.** A change whose effect is another schedule needs an admin. A template's schedule, and one that a rebuild inherits, need none.

**Cost.** Teams that set their own schedules need a template or an admin.

**Test.** `EffectsTest.onlyAnAdminBeginsChangesOrEndsASchedule` and `AccessIT.schedulesAreAnAdminsAndSoAreTheTemplatesThatGiveThem`.
