# A rebuild's markers shared their names with users' ids

**Found by** an independent test that gave a document the id U+FFFF U+0003 `lamp`.

**How it showed.** Such a document was deleted during a rebuild, and was back after the switch. And after a switch, a write of `lamp` to the old index deleted that document at the next replay. Both lost an acknowledged change.

**Cause.** A rebuild needs three kinds of delete marker beside an id's own: those carried from a shard that was merged with others, those of documents that were left out, and notes of replaced originals. Each was sent, logged and stored as the delete of a made-up id that began with U+FFFF. A comment said that no text has that character, but nothing refused it. So all three prefixes could collide, in both directions: a marker deleted a user's document, and a user's delete counted as a marker of another id.

**Options.**

| Option | Why not |
|---|---|
| Refuse new ids that begin with U+FFFF | One line. But documents that are stored under such ids would still be deleted by a replay and missed by a rebuild, an export of them could not be loaded, and OpenSearch takes these ids |
| Begin the made-up ids with half a surrogate pair, which no id has | It cannot be encoded in UTF-8, so it needs a new field all the same, and it still passes a string that is not an id as one |
| **A scope beside the id** | Chosen |

**Fix.** A delete has a `MarkerScope`, and the primary keys its work by scope and id. Only the document's scope touches the index. From format 6, operations and log records have a field for the scope.

Two places still spell a key as one string:

- Files of markers are sorted by the hash of a name, and old files are merged with new ones. So the names stay, and an id that would read as another key's name is escaped. `MarkerKey.name` is one-to-one.
- Before feature level 3, records and messages must be readable by 0.5.0. There a marker's name still stands in place of the id, and a document with such an id is told apart by a routing key, which that release ignores in a delete. Our first plan was to escape the id there too. Release 0.5.0 would then have missed deletes that it gets right today.

Records that 0.5.0 wrote have no such key. Context tells most of them: only a replaced original repeats a sequence number, and only a rebuild's copies have the other two kinds.

**What is left.** Two things that 0.5.0 stored stay ambiguous, and are read as markers. One is a stored marker of a user's id that spells a name, until it expires. The other is a logged copy of a delete of such an id, with U+0000 or U+0001, if the upgrade comes between that record and its checkpoint.

**Other reserved names.** No routing key has a meaning of its own. The engine's own fields are either refused by name in a mapping (`MappingCompiler.RESERVED`), or begin or end with a dot, which no field's name may.

**Tests.** `MarkerLikeIdsTest`, `MarkerKeyTest`, and `OriginalsMetTest.aReplayTellsANoteFromTheDeleteOfAnIdThatSpellsItsName`, each in both formats.
