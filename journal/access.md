# Keys for teams

## The problem

A platform team's review found that a feed's password emptied an unrelated index, that a bearer token got a 401, and that neither left a log line. Roles covered every index, and users lived in a file that had to be copied to each node.

## Where keys live

| Option | Requests to the store | Revocation |
|---|---|---|
| An object for each key, cached | Grow with keys and nodes. A stranger's made-up id costs a GET | A cache's lifetime, and a listing to enumerate |
| One object of its own, polled | 300 nodes every 2 s are the whole idle budget of 150 a second | A second lease to prove right |
| An attachment of the catalog | One GET a node for each change | Snapshots hold attachments, so a restore would revive keys. And a node must fetch before it may confirm |
| **In the catalog itself** | None more | That of an alias change |

Only the last was built. The catalog already answers "may this node act on what it knows?": a change is acknowledged once every live node has confirmed it and every absent one's lease has run out, and no node goes by a catalog over 30 s old. `TrustedKeyring` asks that same question, so there is no new message, timer or step to model. `RevocationTest` states the promise in the simulator, on the real election and catalog, under partitions, pauses, restarts and lost stores. It passed 25 seeds. With the trust rule taken out, seven of its eight cases fail.

On two real nodes with the standard store:

| | |
|---|---|
| Making or revoking a key, with a few keys | 135 to 253 ms |
| The same with the list full, at 11,700 keys | 178 to 415 ms |
| Revoking while one node of the two is paused | 9.4 s. Its first request on waking got a 401 |
| The store fails: searches by password stop; keys stop | After 9.8 s; 12.3 s. A key with `max_staleness` went on for all 36 s |
| The store is back: keys work | After 0.6 s |
| Idle with the list full | 3.4 requests a second, and about 200 KB a second for each node |

The price is bytes: every node reads the catalog whole every 10 s, so the list is capped at 2 MB. A conditional GET would remove that, for aliases too.

**A wrong guess.** I first let the keyring ride in the catalog's extensions, which are sent whole. At 5,300 keys a node made 23 keys a second, and 73% of its CPU was encoding and decoding the list, once for each change of a batch. At 300 nodes each new key would have sent 600 MB. With `KeyringChange` the message has only the key, and the same node made 66 a second, and 88 on the way to the cap.

**An outage.** Refusing keys when the store is down takes away a storefront's stale searches. Letting `search.default_max_staleness` extend keys too would have weakened every revocation by a setting that says nothing of security. So an admin chooses it for each key, and only for one that changes nothing.

**Jobs.** At first a revocation left them alone. A throttled `_delete_by_query` then went on deleting, and a rebuild would have copied new writes for ever. Now the runner finds its key revoked in the catalog, and cancels the job as a user would. Cancelling from the request that revokes would miss a job that is stored just after it. Replacing a key is routine, and must not throw away a rebuild of hours, hence `keep_jobs`.

## What a name grants

In Elasticsearch a grant on an alias's name opens whatever is behind it. That makes a filtered alias look like access control, which gets, clones and `_alias` calls then go around. Here a key needs both the name and the index. It costs a pattern that covers both, such as `items*`. In return no alias, whoever made it, widens anything, and the rule for changing aliases is simple.

Refusals go by name before existence, so a 404 never tells of another team. The ways that I found by reading, and that a check of the path alone would have missed:

- `ctx._index` in a reindex's script. The stored job carries its sender's scope, so another node that resumes it keeps to that.
- Ids of scrolls and points in time, which were bearer tokens.
- The 404s of `indices_boost` and `_mtermvectors`.
- `aliases` in the body of a create, clone, rewind or rebuild.
- A deletion by pattern, which also forestalls other teams' clones that have not made their index yet.
- A scripted update, or one with `_source`, by a key that may only write.
- Reindexing hidden fields from an index that one may only read.
- A name with a Unicode space in front, which a list strips and a single name does not.
- A request whose body is sent slowly, to outlast its key's revocation.

**One table, not a field of each route.** A field would be checked by the compiler, but spread the policy over 30 files. A route that the table lacks is refused to all but admins, and `AccessIT` gets the list of routes from a running node, so it tries each new one unasked.

## The cost of a check

A secret has 192 random bits, so one SHA-256 is enough. The figures are the share of a node's samples, outside the compiler, in all of signing in, the gate and the checks of names. The search was the cheapest that there is: a repeated one on 2,000 documents, over TLS, at 50 to 170 µs on two shared cores. The list was full.

| | Three runs |
|---|---|
| A password | 0.5 to 1.0%; 0.8 to 1.1% |
| A key, hashed and looked up for each request | 5.3 to 7.1% |
| A key, whose verdict counts while the very same list stands | 2.8 to 3.0%, and 4.4% in a fourth |
| A JWT, before and after that | 3.6 to 4.0%; 3.5 to 3.7% |

So a key adds 2 to 3 µs, and not nothing. That is about 0.2% of a search that costs a millisecond or more. What is left is spread over reading clocks for the lease, and matching the name twice. Whole-process CPU could not tell the three apart: 74 to 127 µs by password and 89 to 124 by key, in five alternating runs before the verdicts were kept.

## The audit log

It copies a short list of names from paths and bodies, since leaving out the known secrets would miss the next one. Refusals have files of their own, or a stranger could rotate away the evidence. It is not in the bucket, where it would cost requests, and no request waits for it. So a sender with a valid key can still push old changes out with 128 MB of new ones, and whoever needs them must collect them.
