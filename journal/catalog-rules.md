# One list of rules for every change of the catalog

## The problem

Independent tests of release 0.6.0 found catalogs that no request should have made: an index whose set of synonyms was missing, a script and a template under one id, a follower past its limit on shards. Each rule existed, in one of the callers. Jobs, restores and the mirror of a leader reached the catalog by other ways.

## Options

| Option | Verdict |
|---|---|
| Add each check to each caller | It is how the faults arose |
| Check the whole catalog after each change | A catalog that an earlier release stored may break a rule, and then no change could mend it. It also reads every index for each new field |
| **Compare the catalogs before and after, in `ChangeBatch`** | Chosen. A rule refuses only what got worse, and mostly reads only the indices that changed |

Work that takes long before its change, such as a rebuild or a restore, also asks the same list ahead.

## A follower cannot just be refused

A request that is refused has a client who can act. The mirror has none, and it takes all of the leader's changes in one step, so one refusal would soon stop the searches of every follower. So for each rule it has a way to keep it:

| Rule | The mirror |
|---|---|
| What is named exists | Keeps what the leader deleted and something here names. Takes again what was deleted here and the leader names |
| Ids are unique | Replaces the other kind |
| One write index | Gives the alias to the follower without that option |
| Limits | Leaves out a new index, or pauses the one follower whose change does not fit |

## Wrong guesses

- **A rebuild's target should count its schedule from the switch,** as it did. Then the switch can be refused, and at a follower it would pause the index that the alias is moving to. It now counts from the start.
- **An index's default search pipeline is a reference too.** OpenSearch lets it be missing, programs rely on that order, and only a hybrid search fails, with an error that names it. It stays outside the rules.
- **Two templates of one priority must never overlap.** Two regions may each have stored one, and the mirror could only drop one of them. The choice between them is the same on every node, so that check stays with requests and restores.

## What shows it

`CatalogRulesTest` sends random changes that check nothing through a batch, from sound and from broken catalogs. A second copy of the rules, which looks at whole catalogs, must agree with every verdict. `ArchitectureTest` lists who can make the catalog's next version.
