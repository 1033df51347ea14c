# An audit log that a key can neither dodge nor flood

## The problem

A line was a filtered copy of a request, sorted by its status. A sender chooses both, so it could pad a deletion out of its line, have a change called `rejected`, or fill all eight files in under a minute.

## What a line says

The same hook that [checks a change's effects](checking-effects.md) gives the log the catalog's difference, and says when that is stored. So a line lists what changed whatever the wording, and the status decides only where nothing better is known. A job's own later changes are not listed: its request's line has its names.

## Whose lines go

Any valid key can make real changes without end, so leaving out refused ones is not enough.

| Option | Verdict |
|---|---|
| Refuse or slow a sender who writes too much | No request may wait for the log |
| A file for each sender | There may be 11,000 keys, and collectors read two names |
| Drop the heaviest sender's lines from all eight files | It rewrites 128 MB for each 16 MB, and a collector would read renamed files again |
| **Merge the two oldest files, keeping an equal share for each sender** | Built. With one sender it is plain rotation |

No bounded log can keep all of everybody's lines. The promise is that a sender keeps its newest old ones, up to its share of 16 MB. Shares go first by a key's maker and then by key, or a team would gain room by making keys. The files are rewritten in place, since a temporary one would pass the stated 192 MB.
