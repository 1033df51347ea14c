# A later item of a bulk lets an earlier bad one in (open)

**Found by** an independent test of the write path, which compared random bulks with their items sent singly. Release 0.2.0 has it too.

**How it shows.** `[1, "large"]` in a new field gets a 400 alone, and a 201 if a later item of its bulk gives that field a text.

**Cause.** Probably the item is decided again once the batch's new fields are stored, and then fits.

**Why it is open.** No fix has been tried. The document is saved, and fits the mapping.

**Test.** `known-issues/later-item-admits-bad-one.py`.
