# Drawing the requests and faults that found bugs

Release 0.4.0 passed `sluice check`, and independent tests then lost its writes with requests and faults that the check never drew. Each bug got a test of its own case. This page says which generated test draws its kind. Names in bold were added for that, and [the manual](../docs/testing/checking.md) describes them.

| Kind | In `sluice check` | Other generated tests |
|---|---|---|
| A bulk, deletion or catalog change that is given up, and then a new write | **Giving up** | `WriteSimulationTest` |
| Pipelined, large and half-closed requests | **Giving up** | |
| Tokens and `wait_for` across a moved alias; one id under two keys at a switch | **Switches** | |
| Jobs across a switch | **Overtaken jobs** | `JobAtSwitchesTest` |
| External versions and deletes across a switch | Rebuilds | `RebuildSimulationTest` |
| Partial updates beside nested offers or vectors | Offers, for the first | `WholeSourcesTest` |
| Short pauses | **`stutter`** | `ElectionFaultsTest` |
| Cuts that let answers through | **`firewall`** | `ElectionFaultsTest` |
| A restart at a new address | **`new_address`** | `SignsOfLifeTest` |
| Store writes that land late | `zombie`, `hostile_store`, **`late_writes`** | `WriteSimulationTest` |
| A key that fails or is damaged | `failing_roll`, **`failing_keys`**, **`damaged_roll`** | `StoredRollTest` |
| Schedules under a jumping clock | | `ScheduleSimulationTest` |
| A query in an unusual place; caches and columns | | `QueryPlacesTest`, `ShortcutsTest` |

Only fixed cases cover damaged heads, histories and job records, hung disks, suspended machines, costly scripts, and `load` and `export`.

## What they find

The new check was put in front of 0.4.0's jars, with its reader of the store's journal set to format 4. One run of 200 s on four nodes, with `--seed 3 --rate 30 --faults stutter,partial_store`, gave:

| Case | Wrong |
|---|---|
| A write after a deletion by query | 9 of 592 |
| A write 35 s after a bulk | 18 of 66 |
| An alias that was added after its removal | 6 of 111 |
| A search with a token | 2 of 815 |
| A job across a switch | 6 of 9 |

Three runs did not show that release's bugs with `wait_for` or with two keys at a switch. `firewall`, `new_address`, `failing_keys` and `damaged_roll` were not run on it. In the newest code the check found [one more loss](bugs/deletion-waits-behind-tasks.md), and [a rewind that was accepted and then dropped](bugs/accepted-rewind-is-dropped.md).

It also showed, once in each release, a second seal in a dead writer's log, in a slot that cleanup had just emptied. Cleanup leaves seals alone, so `bucket_is_clean` fails. That is still open.

## What failed

A switch that may hold writes for only 750 ms seldom succeeds on busy cores: the story made at most four in 150 s. With `max_wait=10s` and a lighter load it wrote to 15 indices in 200 s.

Holding a bulk up for over 30 s by a slow store took 80,000 items. Pipelining one delete behind a wait for health does it with no load.
