# Searches waited a second for a paced read of the catalog

**Found by** [a run on 32 machines](../real-size.md#a-stall-after-the-controllers-death), where the p99 rose to 1.1 s when the controller was killed. After a first fix it still showed once in nine kills on one machine.

**Cause.** A node that no controller vouches for trusts a read of the catalog for 1.5 s. A search that found the catalog older asked for a read that began after its own arrival. So one that came during a read waited for the next, and a node that has had a 503 in the last 10 s pauses a second between two reads. The same pause held up searches after a read that took over half a second.

**Fix.** Such a search waits for the read under way, and is then judged as if it had just arrived. If the catalog is still too old, it asks for a read that skips the pause. Each read gives 1.5 s, so that cannot load the store. Writes and keys look names up in the same way, and gain the same.

The pause stays for a node that the others may not know of, which must read for every request, and for a name that is missing.

**A second stall.** On 32 machines searches stalled again 3 s later, when every node joined the new controller. A join voided the lease, so all of them waited for a read, and the store refused 68 of that second's requests. Now a join leaves the lease as it is, and a node that is searched [renews it ahead](../failing-over-under-load.md#the-controllers-death).

**Cost.** With no controller, a request for a missing index may take two reads, and a node that is searched reads once a second, where it read up to twice in 1.5 s.

**Test.** `FootingTest`, in the simulator: no search waits longer than one read, and each sees every change that is older than the lease. `ZoneFailoverTest`: no search waits at all while the controller is replaced.
