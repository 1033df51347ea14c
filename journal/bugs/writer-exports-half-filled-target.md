# Only an admin's export noticed a half-filled target

**Found by** an independent test of the first fix.

**How it showed.** A user with the `write` role exported a rebuild's target while it was being filled, and got exit code 0.

**Cause.** The export looked for the rebuild's task, and users see only their own. It also let a list of both indices pass, and a target that had caught up once but had refused documents.

**Fix.** Until the switch a target's settings show `index.rebuild.source`, which comes from the catalog and which a new index ignores. The export looks at that before and after it opens its scroll.

**Cost.** A target that follows its source can no longer be exported, just as it cannot be cloned. A node of release 0.4.0 shows no such sign.

**Test.** `OfficialClientsIT.aUserWhoCannotSeeARebuildDoesNotExportItsTarget`, `LoadIT.aTargetThatIsStillBeingFilledIsNotExported`.
