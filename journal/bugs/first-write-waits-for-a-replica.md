# A first write spent all its time waiting for a replica

**Found by** a rerun of the scripts of older bugs.

**How it showed.** One of two nodes had lost the store. A first write to a new index got a 503 after 30 s, although its primary had started within a second. 0.4.0 gave it a 201.

**Cause.** The fix that gave each request one deadline. A creation waits up to 30 s for its replicas, and for every node to hear of it. The write needs neither, but had no time left afterwards.

**Fix.** A write's creation waits for at most half of the write's time. No other wait that a write can do without comes before its effect.

**Cost.** A search just after such a write may find replicas that have not started, and is then answered by the primary.

**Test.** `MembersIT.aNodeWithoutTheStoreDoesNotStayTheController`. It had only indices without replicas, and so missed this.
