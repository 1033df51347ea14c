# Searches waited a second for a paced read of the catalog

**Found by** [a run on 32 machines](../real-size.md#a-stall-after-the-controllers-death), where the p99 rose to 1.1 s when the controller was killed. After a first fix it still showed once in nine kills on one machine.

**Cause.** A node that no controller vouches for trusts a read of the catalog for 1.5 s. A search that found the catalog older asked for a read that began after its own arrival. So one that came during a read waited for the next, and a node that has had a 503 in the last 10 s pauses a second between two reads. The same pause held up searches after a read that took over half a second.

**Fix.** Such a search waits for the read under way, and is then judged as if it had just arrived. If the catalog is still too old, it asks for a read that skips the pause. Each read gives 1.5 s, so that cannot load the store. Writes and keys look names up in the same way, and gain the same.

The pause stays for a node that the others may not know of, which must read for every request, and for a name that is missing.

**Cost.** With no controller, a request for a missing index may take two reads. Under steady searches there are half as many reads as before.

**Test.** `FootingTest`, in the simulator: no search waits longer than one read, and each sees every change that is older than the lease.
