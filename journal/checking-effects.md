# Checking effects, and not requests

## The problem

An independent test found six ways past a key's patterns, although `AccessIT` tried every route. In each, the request was checked at the door and did something else later: its name had become an alias, its pattern selected one, its setting deleted snapshots, or its job ended days afterwards.

## Options

| Option | Verdict |
|---|---|
| Check again at each of those places | There were four such second checks already, and the next route would have lacked one |
| Pin the catalog at the door | A miss must read the latest catalog, and a change must apply to it |
| **A scope in every lookup, and a judge of each change's difference** | Built. The compiler asks for the first. The second is one call in `ChangeBatch`, and one in the fence that a job's changes pass |

A job's rights are in its record from feature level 4. Below that they are its key's. So a token's job is then checked when it starts, and its switch by whoever sends that.

## Wrong guesses

I expected to delete the door's checks. They stay, since a name outside the patterns must get a 403 whether or not it exists, and a change fails for "that name is taken" before there is a difference to judge.

I also expected every difference to be its author's. Three are not. A template gives a new index an admin's aliases and schedule. A change to a rebuild's source is passed on to its target. And a deleted index takes its aliases with it.

A switch that moves an admin's alias to the team's new index looks harmless. It is refused all the same, since that alias then serves a mapping that the team has chosen, and the manual's rule has no exception.

## Limits that stay

Each of these was listed as a doubt. None breaks a promise or leaks under the defaults, and the manual states each.

| Limit | Why it stays |
|---|---|
| Ids, routing keys and field names outlast an erasure | Delete markers need ids to keep versions in order. Below level 3 there is no place for the day of a kept search. The quarter of an hour is still derived, and not measured |
| A killed node loses a tenth of a second of its audit log, and a search-only pod its volume | No request may wait for the log, and it is for a collector to ship |
| Running requests outlive a revocation, and jobs an expiry. A token cannot be revoked, and keys outlive their user | A request is bounded, and checked again after a slow body. An expiry is no sign of a leak, and must not end a rebuild. Users live in each node's own file, so no node can know that one is gone. An admin revokes by `username` |
| Teams share scripts, templates, synonyms and models, and `monitor` shows every name | Only an admin stores those or grants that. Using one reaches no other team's documents, since its lookups now take the request's scope too. Quotas would be a feature |
| A key with `max_staleness` outlasts its revocation on a node that is cut off, and an issuer's keys an outage | The first is off unless an admin asks for it, for a key that changes nothing. The second needs the issuer to be unreachable, and otherwise five minutes now hold |
| Readers can reach a hidden field by doc values or `store` | `_source.excludes` shapes answers, as in OpenSearch, and there are no privileges for fields |
| A follower's keys can write to the leader's bucket, and so add an API key | It must be able to fence the leader. Whoever holds a bucket holds its cluster, so two regions are one domain of trust |
| Tokens, roles and the audit log's rotation had not been judged | They now have been, and their faults are under `bugs/`. A template's lookups are held to the scope whatever its parameters are |
