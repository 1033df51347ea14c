# Deleting a rebuild's source left half an index to answer searches

**Found by** a review of the code.

**How it showed.** The target became an index like any other. Only its task said that it might lack documents.

**Cause.** The deletion ended the rebuild, and nothing else marked the target as unfinished.

**Fix.** The same change closes the target, unless somebody has pointed an alias at it. It is not deleted, since it may be all that is left.

**Cost.** Whoever wants it must open it.

**Test.** `DuringRebuildIT.aTargetThatLosesItsSourceIsClosed`.
