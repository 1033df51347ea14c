# The head lists a shard's copies

## Problem

Cleanup must know every copy that is using old files, and `refresh=wait_for` must know every copy that may answer a search. The starting design had copies register with the coordinator, and stopped cleanup while the coordinator was down or freshly wiped.

Working through `wait_for` showed a hole. A node cut off from the coordinator and the primary, but not from the store or from clients, is dropped from the layout. It goes on reading heads, so its proofs are good, and it serves up to a second behind a refresh that has already returned. Nobody knows to wait for it.

## Options

| Option | Trouble |
|---|---|
| Register in ZooKeeper, and refuse searches when the session is lost | Searches must go on while the coordinator is down |
| A lease from the primary | A replica cut off only from its primary would refuse, though it is fresh |
| Always wait 10 s in `wait_for` | Right, and useless |
| List the copies in the head, and count a proof only if the head lists the reader | A head write when the list changes |

## Choice

The last. The read that proves freshness also proves membership, at no extra request. The writer knows that only listed nodes, and those dropped in the last 10 s, can be serving. Reports ride in the replies to hints. Cleanup and refresh then need no coordinator at all, and the rules about a wiped coordinator disappear.

A loading copy is listed but should not hold up a refresh. It answers at once, and in return accepts no proof until it has applied that checkpoint. Our first version dropped such proofs instead of keeping them for later; under a stream of `refresh=true` that would have starved even healthy copies of proofs.

## Cleanup became simpler than planned

The design tracked every pack and asked each shard's current owner about it. We keep one number instead, the oldest pack that a held checkpoint uses, and move long-lived files out of packs so that it advances. A successor moves everything out of its predecessor's packs at once and then sets one flag, `settled`. The price is that a stuck copy pins all its writer's later packs, not only those that it needs, until it is replaced.
