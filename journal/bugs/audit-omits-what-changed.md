# The audit log left out what a request had changed

**Found by** an independent test of keys and the audit log.

**How it showed.** Names beyond 1,000 characters were cut, so padding hid a deleted index. A role or alias whose name ended in `routing` was left out, and so were all settings.

**Cause.** The log had filtered copies of the request, and the filter matched users' own names.

**Fix.** A line lists the catalog's difference, whole. The path's names are cut only in refusals, and a body's members are left out by their place. See [the audit log](../audit-log.md).

**Cost.** A change of thousands of indices has a long line.

**Test.** `AccessIT.Audit.aChangeIsListedWholeWithItsRealOutcome`.
