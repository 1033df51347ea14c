# A machine that was frozen with its clocks carried out an old write over a newer one

**Found by** an independent test. We had [called it unfixable](../late-requests-and-conflicts.md), and a review of the known issues showed that this said too much.

**How it showed.** A client sends a write to a frozen virtual machine, gives up, and writes a newer one elsewhere. The machine is resumed, the client's kernel sends the old bytes again, and the node takes them for new.

**Cause.** A request's 30 s were counted on the node's own clocks. A primary that the node had called before did turn the write away as too old. After two minutes or more, the node took that for a wrong guess of the primary's time, and dated the same write anew.

**Fix.** The store's clock goes on, so `StoreClock` sees the freeze in the date of the next reply. A request counts every freeze since its client could first have sent it, which is when its connection was opened or last answered. There is no race: the primary's refusal, or its first answer, shows a time that the node did not expect, and `PrimaryClocks` then reads the store before it dates another call.

The review proposed to stamp a connection with the node's standing, and have the primary judge that. It needs a new message, and takes each absence of 2 s for a freeze. Comparing with the primary's clock alone fails for a node that has never called that primary.

**What stays.** A balancer that keeps the request and opens a new connection once the node knows that it has woken. That is the [proxy's case](../late-requests-and-conflicts.md), which no node can tell from a new write. A change of the catalog that arrives before the store's first reply is not covered either, nor is a write to a primary whose clock is behind by the freeze's length.

**Cost.** After a freeze of over 30 s, or such a step of the store's clock, one write on each old connection gets a 503 `was not saved`, for two minutes. A request reads two more volatile fields. A primary whose clock is over 3 s ahead of the store's costs each sender one read of the catalog.

**Test.** `FrozenMachineIT` and `StoreClockTest`.
