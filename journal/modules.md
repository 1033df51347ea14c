# Modules

One jar held the server, the load generator, the checker and the test store, in 28 packages on one level. A test said which could use which, but
nothing kept Lucene or the AWS SDK off the replication core's classpath.

- **`adapters` is a module of its own.** The test store and the commands need TLS, the S3 client and Vert.x. Had those stayed in `server`, both would depend on Lucene.
- **`app` holds only `Main`**, and the tests that start real processes. The other way was for `Main` to find the lab's commands through a service loader, which is more code for the same jars.
- **Fixtures travel in test jars**, so a unit test stays in the module of the code that it tests.

What went wrong: `lib/` is copied from `app`'s dependencies, and there the OpenSearch client of the tests was nearer than the S3 client. Maven took its HTTP jars,
with test scope, and a node from the archive could reach no store. Tests that ran on the test classpath all passed, and only `ReleaseIT` failed.

## The engine became a module

`server` had 69,000 lines, and variants, scripts and vectors were about to be added to it. The imports already allowed a cut below everything that knows another node: `index`, `mapping`, `query` and the packages that search open readers
moved without a change to any line. They need only `core`, Lucene, Caffeine and one class of Netty. `search.message` went along, since a shard's search takes its task in that form. Tests that drive a search through the REST layer stayed in `server`.

The flat `query` package of 55 classes became six rooms with no cycle, found from the graph of its classes. The price is that their shared members are now public. Eighteen product classes that shared a name got their own.
