# Two failing keys of the roll stopped every search, or a restarted node

**Found by** the work on [membership](../membership.md), which left it as a known issue.

**How it showed.** While two of the three keys could not be read, every node refused searches after 14 to 18 s. While two took no writes, a restarted node never served.

**Cause.** The controller renewed its lease only by a read. And it vouched for a process only once the roll had that very process.

**Fix.** A controller whose read is 3 s overdue writes the roll, on the ETags that it last saw. That shows as well as a read that nobody has marked or replaced it. Under throttling it waits for the read.

When a write is 3 s overdue, a process that has restarted in its folder goes by its predecessor's entry. The name must be uncontested, and the process must know the entry's feature level. It must also have read the roll: its predecessor may have told a later controller that it has left this one, and a restart forgets that. `model/office.pml` fails without that rule.

**On real processes.** With two keys unreadable for 45 s, none of 666 searches, writes and readiness checks failed, against 123 of 567 on 0.4.0. With two unwritable, two nodes were killed in turn and served again after 9 and 8 s.

**What remains.** Nobody is elected, and keys that fail both ways still stop searches. [Neither has a safe fix](../stalls-that-stay.md). A write whose reply is lost cannot be read back, and so also ends the lease.

**Cost.** One byte at the end of each answer to a probe. A node of 0.4.0 lacks it, and waits for its entry. A store that takes over 3 s for a read gets writes of the roll as well.

**Test.** `FailingRollKeysTest`, and `ElectionFaultsTest.noPromiseBreaksWhenNodesRestartWhileTwoKeysFail`.
