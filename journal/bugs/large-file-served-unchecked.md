# A damaged file of 32 MiB or more was served after a restart

**Found by** a reading of the manual, which admitted it.

**How it showed.** A large file whose length and change time matched its `.verified` record was served at once, and checked in the background.

**Cause.** Rot changes neither.

**Fix.** The records are gone, and a restart reads each file before it uses it. Old records are deleted as strays. The lead that a bucket put back could meet a record of the same name was wrong, since a record held the file's checksum.

**Cost.** A restart serves later, by the time that the disk takes to read the node's large files. A node with tens of gigabytes no longer serves within 10 s. [That is since undone](restart-reads-every-file.md) for large segments whose every read is checked.

**Test.** `LocalFilesTest.aLargeFileIsReadWholeBeforeARestartUsesIt`.
