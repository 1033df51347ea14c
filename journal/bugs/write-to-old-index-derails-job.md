# A write to the old index just after a switch makes a job skip a match

This bug is open.

**Found by** an independent test of jobs.

**How it showed.** A client deleted documents in a rebuild's source, by its own name, before a job through the alias had gone over. The job counted conflicts for them, and left their untouched copies in the target. An update with no-ops can also stop with `alias_changed_exception`.

**Cause.** `Relisting` asks the old index whether a match changed before the switch, but reads it as it is now.

**What failed.** Trusting a copy that has the chosen version, where the old index no longer agrees with it. That deletes an acknowledged write from before the switch which repeated the version. Noting the source's last sequence numbers would not do either: they date only a document's latest write.

**Fix to try.** The source's primaries could keep what they had at the switch, until jobs have gone over.

**Test.** `JobAtSwitchesTest.writesToTheOldIndexAfterASwitchCountAsConflicts` and `writesToTheOldIndexAfterASwitchStopAJob` expect the failures. The test between them catches the failed fix.
