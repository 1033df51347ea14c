# Six things that we assumed of the machine and the store

**Found by** an independent reading of what the product assumes of S3, the JDK and Linux. The first five were then shown on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With one of the store's two addresses silent, writes stalled for 13 to 26 s | The JVM kept the addresses in one order for 30 s, and the client dialled them in order, so hedges and retries went the same way | Each connection shuffles them, a dial takes 1.5 s at most, and names are kept for a second. The longest gap was then 0.4 s, and 1.1 s if the address accepted and hung |
| A node that came back at a new address was shut out for 21 s | The same cache, beneath our own | It was ready at once. The last answer still serves for an hour while the name server fails |
| A green node ended at its first write, if the temporary folder was read-only | Zstandard unpacks its library when it is first used | It is loaded before the node joins, from the data folder if need be |
| On arm64 a slow reader was cut off | Only x86's epoll was shipped, and Vert.x fell back in silence | Both are shipped, and a fall-back is logged. Without epoll the watch first offers the kernel more bytes, which it takes as soon as it has any room |
| `AWS_REGION` was ignored, and the error named no region | A fixed default, and S3 gives the region only in a header | The environment and the profile are read, but not the SDK's whole chain, which would ask the metadata address |
| Only read: a copy of over 156 GiB needs more than 10,000 parts; direct reads throw on large blocks; profiles that sign in lack their modules | | Parts grow with the object; the scrub falls back; the modules are shipped |

**Options that lost.** Always unpacking into the data folder needs no probe, but a node must start on a full disk, and data disks are mounted `noexec` too.
Refusing to start without epoll would have been simpler, but macOS has the same fault and no epoll.

**Cost.** A look-up of the store's name each second at most, while connections are being opened.

**Tests.** `StoreAddressesTest`, `RegionTest`, `NativeLibrariesTest`, `SocketsTest` and `ObjectCopyTest`. No arm64 machine, `noexec` mount or signed-in profile was tried, and the cache of names has no test in the project.
