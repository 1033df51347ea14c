# `copy-snapshot` did not check the manifests that it copied

**Found by** an independent test of the operator's tools.

**How it showed.** One bit changed in a read of the source, inside a manifest. The copy exited with 0, and its restore failed.

**Cause.** The manifest was checked in a read of its own, and only index files in the read that was uploaded.

**Fix.** The bytes that are uploaded are compared with the manifest that was checked. Files in a shared object that this snapshot does not use are checked by the copy that first needs them.

**Cost.** None.

**Test.** `SnapshotCopyTest.aManifestThatIsMisreadOnTheWayIsNotCopied`.
