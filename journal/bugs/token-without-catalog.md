# A token did not cover the alias or the new index that its write went to

**Found by** independent tests of tokens and of rebuilds.

**How it showed.** A search of an alias or pattern with a write's token answered 200 without the write. Its node had paused for under a second during a rebuild's switch, or had not heard of a new index.

**Cause.** A token held only sequence numbers. A node looked up those of the shards that its own catalog led to, and dropped the others in silence.

**Fix.** A token also holds its maker's catalog version. A search or get whose node has an older one reads the catalog first, or gets a 503. Reading it only for an unknown index would not do: at a switch the node knows both indices.

Release 0.4.0 refuses a token with another format or with bytes left over. So the version is written as a shard of the index `.`, which cannot exist. That release hands it on, but may merge a later write into the token without raising it. A second such entry has the sum of the sequence numbers, which shows that. A token whose sum is wrong or missing asks for the latest catalog, and the token that a search returns has a version again.

**Cost.** A token is about 10 characters longer. One from 0.4.0 costs a read of the catalog each time that it is presented, so it gets a 503 while the store is down. So does any token on a node that has missed a change and cannot read it.

**Test.** `TokenTest`, and the cases of `OneViewTest` that begin with `aToken`.
