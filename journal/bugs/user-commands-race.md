# `sluice user` commands that overlapped lost each other's changes

**Found by** an independent test of the operator's tools.

**How it showed.** Three commands at once each reported a new password. Two of the old ones stayed valid.

**Cause.** Each read the files, spent a second on its hash, and wrote them whole.

**Fix.** A command holds a lock on `.users.lock` from its read to its last write. The system frees it if the command dies.

**Cost.** One empty file in the folder.

**Test.** `UserCommandIT`.
