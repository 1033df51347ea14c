# The rest of a gzip input was dropped in silence

**Found by** independent tests of the operator's tools and of answers.

**How it showed.** A file or a body of several gzip members, with damage in a later header, loaded its first members and reported success.

**Cause.** The JDK's `GZIPInputStream` takes anything after a member that is not a sound header for the end.

**Fix.** `load` and request bodies both use Commons Compress's reader (`Gzip`), which refuses what follows a member unless it is another. That also refused padding, which the last release took, so zeros and line ends after a member are now skipped.

**Cost.** A new dependency.

**Test.** `RestServerTest.everyMemberOfAGzippedBodyMustBeWhole` and `LoadIT.aDamagedLaterMemberOfAGzipFileIsAnError`.
