# A deposed primary acknowledged a write in the place of a lost seal

**Found by** an independent test of the core.

**How it showed.** A writer was paused and failed over, and the store lost its log's seal. It woke and answered 201 to a write that the new primary never had.

**Cause.** A slot that won its `If-None-Match` was the whole proof that the log was open.

**Fix.** A takeover asks a reliable witness before it seals the log, and a writer [waits for every reliable witness](witness-missed-last-notes.md), so the two meet there. A receipt has a token, which changes when the witness is asked or restarts. On a new token the writer reads its head before it acknowledges. At feature level 1 it also does so after 50 ms without a receipt. A takeover gives up on silent witnesses after 8 s, so a writer also looks if its last look is 5 s old.

**What failed.** A read of the head beside each PUT proves nothing, since the PUT may land later. A read after it would do, at a second round trip to the store for every write. And the takeover used to ask while it sealed the head: the model shows that the writer can then look too early.

**What the first fix left.** A takeover might neither hear from nor wait for a witness of the writer: when one of the two knew of no other node, or its calls were refused. There were two ways to close that.

| Way | Cost |
|---|---|
| A writer that knows of no witness reads its head after every slot | A second round trip for every write of a lone node: 61.1 ms in `EarlySlotsTest`, which allows 60. It does nothing for a takeover that cannot reach witnesses which the writer can |
| **A takeover that has reached no reliable witness waits until the writer's last look has expired** | 5.2 s, only in such a takeover, as after every disk was wiped |

Two details keep that wait rare. A writer looks at its head after its first slot, so a log without slots needs no wait, although no witness can tell it from one that it never heard of. And a writer that has outlived its witnesses used to write a head that named none, which told a takeover that the head counted every slot, though it did not. It now names its own node. The model has a variant for each of these rules.

**Cost.** Eight bytes in a receipt. After a takeover, each writer that shares a witness with it reads its head once before its next acknowledgment. A wait for a silent witness begins after the head's seal and no longer overlaps it. At feature level 1 a write now waits for receipts too, and for a read while a witness is silent. At either level one write in 5 s waits for a read, unless a head was written in that time.

**Test.** `model/lost-seal.pml` and `LogEndTest`.
