# Our own S3 store, and the client in front of it

## The problem

The protocol's safety rests on conditional writes, and its speed on a request cap, so tests need a store that is atomic,
survives kill -9 and misbehaves on demand. MinIO has no cap or latency to set, cannot park a write, and accepts
`If-Match` on a missing key. A fault proxy in front of it could not say in which order writes committed.

## Storage

Bodies are files with random names, and one synced change log says which files form which object. One thread judges
conditions and commits in batches. We considered, and did not build, a file per key with a rename as the commit: keys
would have to become paths, Complete would have to copy 6 GB, and a journal for checkers could not be made atomic with
the commit. With a log, the journal is synced first and the log records its length, so recovery cuts it back exactly.
Completing a 6.4 GB upload took 0.10 s.

The first version created and deleted a file for each small write. At 3,000 requests/s (two thirds of them 64 KB PUTs)
it used 3.6 to 4.8 cores of a busy machine. A profile's top Java frame was the virtual thread scheduler, but cutting its
parallelism to 4 only went from 3.6 to 3.0 cores: two thirds of the time was in the kernel, and `open` was sampled about
as often as `fsync`. Small files are now overwritten in place once nothing uses them. A reader copies a small file and
then checks that its object is still current. That gave 2.8 cores, or 2.6 with the lower parallelism, which we left alone.
Appending bodies to shared files would
also share the syncs, but seals and owner records live for ever and would pin those files, so it needs compaction.

## The client

- Cancelling closes the connection and never interrupts the thread, since an interrupt also closes any file channel that
  the caller's body or sink is using.
- One moving deadline replaces the socket timeout, which does not cover a blocked write. Time in the caller's sink does
  not count, so a node may pace its own downloads.
- We assumed that a pooled connection is good after a 412. MinIO closes it without saying so, and 7 of 14 contract
  tests failed on the request after one. That request is the read-back that settles an unknown outcome, so the client
  now drops the connection after any 412.
- We assumed that a signature covers the path as sent. A key holding `//` failed, and passed once the store signed the
  key in its standard encoding.

## Several processes

A router in front would carry every byte and be the bottleneck itself, so nodes choose the member. Hashing the whole key
would turn each listing and batch of deletes into one request per member, and spend the cap under test; hashing the
first two components keeps a writer's or shard's objects together. A node with the wrong list would split a conditional
write over two members, so each request says which member it expects, and each directory remembers which it is.

## Speed, in release 0.1.0

One run of the standard store with no cap, on a shared 32-core AMD EPYC machine (load average about 40) with ext4:

```sh
bin/sluice store --dir /var/tmp/store --rps 0 &
mvn -q -Dquick -DskipTests package && java -cp "$(printf %s: */target/{,test-}classes)target/lib/*" \
  io.sluice.teststore.StoreLoad http://127.0.0.1:9000 $! 3000
```

| Work | Result | Store's cores | Client's cores |
|---|---|---|---|
| 3,000 requests/s of 64 KB, two PUTs for each GET, warm | PUT p50 37 ms and p99 160 ms; GET 24 and 113 ms | 2.8 | 1.7 |
| Upload of 6.4 GB in 64 MiB parts, 16 at a time | 1,021 MB/s | 2.8 | 1.0 |
| Completing it | 0.10 s | | |
| Download, 16 ranges at a time | 1,373 MB/s, of the 1,440 that 90 MB/s a request allows | 2.4 | 1.4 |

In its first ten seconds, with a client as cold, the p99 was 1.3 s. Three members with `--rps 300` admitted 300
requests/s of the 591 offered.
