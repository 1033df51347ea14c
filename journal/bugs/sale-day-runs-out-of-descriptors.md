# The sale day's generator ran out of descriptors, and left its cluster running

**Found by** an independent measurement of the release's speed.

**How it showed.** `sluice bench sale-day --nodes 8 --node-cores 2 --rows zone,overload` failed in six runs of six. It printed no row, and could not read `cluster.json` to stop its nodes.

**Cause.** Without TLS, each of the generator's event loops could open 256 connections to each node, and it has a loop for each of its cores. Sixteen loops and eight nodes make 32,768, and an overload opens them all. With TLS the bound was instead 3 to 16 for each thread. So the pools, which decide how much of an overload a cluster ever sees, differed a hundredfold between runs on one machine and on many, and nothing showed a search's wait for a connection.

**Fix.** One bound, `--connections`, covers all threads and parts, with or without TLS. Each search's wait for a connection is timed apart. A sale day refuses to start if its pools could pass the process's limit on descriptors, and prints its finished rows however it ends.

**Cost.** Figures of overloads from before this change were taken with other pools, so compare builds only under the new generator (`--launcher`).

**Test.** `ClientTest`.
