# Tagged fields for control records

## The problem

Every record had a hand-written encoder and decoder, 77 files of them. A record could grow only at the very end of its object or message, where the decoder asked whether any bytes remained, which it did in 27 places. A record inside a list could not grow at all. So new state was hidden where an older node would carry it along: a job's indices in a fake rebuild, a switch's sequence numbers in a setting with slashes, and a catalog's version in a token's index named `.`.

One constraint shaped the answer. A cluster of 0.5.0 must roll to this release and back, so its bytes must still be read *and written*.

## The options

(a) **Whole records as generated Protocol Buffers messages** at a new level, with the old encodings kept beside them. We built this for the head only: [the patch](patches/generated-head.patch).

(b) **Kafka's way:** today's bytes as a fixed part, followed by tagged fields in the wire format of Protocol Buffers. Kafka generates both parts from a JSON schema. Here the Java record already is one, so both are derived from its declaration by reflection.

The head is the largest record that is sent often. These are for one with 100 shards, in three turns on a busy machine:

| | Hand-written | (a) Generated | (b) Derived |
|---|---|---|---|
| Bytes | 11,085 | 12,474 | 11,386 |
| Encoding, µs | 24, 21, 20 | 58, 78, 66 | 60, 57, 69 |
| Decoding, µs | 27, 29, 27 | 61, 62, 77 | 59, 56, 70 |
| First use in a cold JVM, ms | 41, 75, 87 | 257, 358, 219 | 397, 418, 433 |
| Lines for the head and its parts | about 90 | those 90, 60 of schema and 126 of mapping; 9,296 are generated | a few annotations |
| Lines paid once | | `protoc` in the build | about 1,050 |
| Places to edit for a new field | no way, unless it comes last | the schema, the record and two mappings | the record |

We chose (b). The speeds are alike, and neither matters: a head is encoded or decoded a few times a second. Option (a) triples the code for each record and deletes none while level 2 is supported. Its level 2 path would also be run only by the tests that ask for that level, whereas in (b) both levels share the fixed part. Option (a) has real merits that we gave up: a standard tool reads its objects, and a field can be removed.

The choice was made from the constraint, and the prototype was written while (b) was being built. We expected the generated code to be much the faster. It is not, probably because it builds its own objects and the records are then copied out of those.

**The change did not delete more than it added,** which was the aim. Outside the tests, the schema package added 1,033 lines. The rest gained 1,786 and lost 2,189, with feature level 1's branches among those. Each small message now needs a record where it had one line of calls, and the conversions for level 2 come on top.

## Details that took a decision

| Question | Answer | What else we considered |
|---|---|---|
| How does a reader know that a nested record has tagged fields? | From the envelope's version, or a mark and a version at the start of a message | Trusting the reader's own level fails while a raise spreads. One trailer with all nested fields needs no mark, but two passes to decode. A version in the transport's frame would change every handler |
| Which mark? | Zero as a number of eight bytes, which no encoder writes | Two bytes would do, except before a random int64, which would match once in 65,536 |
| What happens to an unknown field? | It is kept if the record has a place for it. Otherwise a message skips it, and a stored object is refused | Giving every record that place means passing it through every `with` method, and one omission drops data silently |
| How does a field say that it must be understood? | Its number is 1,000 higher | A new feature level for each such field is still needed once nodes without it are released, but it would not catch a mistake |
| May a message teach its reader the level? | Only a change of the catalog | Tokens and scroll ids come from clients, who could then raise a node's level for good |
| The roll | It stays hand-written at version 4 | An older node takes a vote that it cannot read for damage, and replaces it |

## What went wrong

- **Refusing was not enough.** A refused field first raised the same exception as a bad checksum, and Sluice mends what is damaged. A node would have overwritten a newer head, and begun a history again. `NewerFieldsTest` showed both, and the refusal now has a type of its own.
- **A damaged seal is recognized by comparing it with a sound one,** and the code made those for version 4 and the current version. At level 3 that would have left out version 5, which every upgraded bucket has. It now makes one for each version.
- **Not every encoder writes a message.** Converting the one-value messages by pattern also caught a fingerprint of the live nodes, which then depended on the level that each node knew. While a raise spread, a node that had heard of it would not confirm the changes of one that had not. The rolling upgrade passed with this bug, and reading found it.
- **A declaration is easy to edit by accident.** Swapping two components used to break the build or nothing, and now changes the format. So the manual lists each schema, and a test compares the records with that.

## What stays as it was

Logs, segments, and the messages of writes and searches keep their encodings. So do the roll, the greeting, scroll ids, and the list of sources in a job's order, which still asks whether bytes remain in order to read those of 0.4.0. A history's gap still tells a lost list from a lost slot by its text, since level 2 needs that text and operators are shown it. The setting `corrected` stays a setting, as `index.version.created` is in OpenSearch.

## Dropping feature level 1

Level 1 existed so that 0.4.0 could be rolled to and from. Its branches kept a second way to acknowledge a write and a second way to store a history. A start now raises a stopped bucket, so they could go.

A start raises it to level 2, and not to the highest. A bucket that 0.5.0 ran at level 1 can then still go back to 0.5.0, and there is one rule for the last step: the operator takes it.

There were two gates against old nodes that still run. The one that marks the roll now also covers 0.4.0, and is all that remains. The other sealed a writer of 0.1.0 or 0.2.0 to see whether anyone took its shards over. It missed clusters whose coordinators were down, so the manual already told operators not to rely on it.

`lab/rolling-upgrade.py` is the test that [the first rolling upgrade](rolling-upgrades.md) lacked, since its stand-in for the next release had the same layouts. It passed in both of its runs, with 3,187 and 3,138 checked writes. Its restarts are orderly, so a crash while two releases run side by side is untested.
