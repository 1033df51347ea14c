# A write to the old index just after a switch made a job skip a match

**Found by** an independent test of jobs.

**How it showed.** A client deleted documents in a rebuild's source, by its own name, before a job through the alias had gone over. The job counted conflicts for them, and left their untouched copies in the target. An update with no-ops could also stop with `alias_changed_exception`.

**Cause.** `Relisting` asks the old index whether a match changed before the switch, but read it as it is now.

**Fix.** The switch also notes the source's last sequence numbers. The first write to a document from before those leaves a `ReplacedOriginal`: a delete marker with a name of its own, in the same log record. It says which number the document had, and which job wrote. So it lasts through failovers, and a job can still tell that the target lacks one of its own writes.

**What failed.** Trusting a copy that has the chosen version, where the old index no longer agrees with it. That deletes an acknowledged write from before the switch which repeated the version. The last sequence numbers alone date only a document's latest write. The first version of the fix forgot that the alias may leave the target too while a job goes over to it.

**What was dropped.** A reader that the source's primaries keep open would be lost in the failover that makes a job late.

**Cost.** One marker for each document of a replaced index that is written again. Such an index keeps all its markers on disk for a day. A job that takes longer than that to go over counts conflicts as before. The numbers are part of format version 5.

**Test.** `JobAtSwitchesTest`, whose second set of seeds writes to the old indices before every step, and `OriginalsMetTest`.
