# Storing a vector once

A vector of 256 dimensions is 1 KB as floats, and 3 KB as a client's JSON, or over 5 KB from Python, which prints doubles. Packed, that text is still 1.2 KB or more, so keeping it would nearly double a shard.

| Option | Stored beside the floats | |
|---|---|---|
| Keep the text | 1,180 to 1,290 bytes under zstd | Every hit unpacks it |
| Print the floats again, as OpenSearch does | Nothing | The text changes. We compare sources by their bytes, so sending the same listing with a new price would index it whole, and no such update would be a `noop` |
| **Note how each number was spelled** | A byte for a number, before packing | Chosen |

Nearly every number that a client writes is its float, rounded to some number of decimal places. That holds for the shortest text of a float, for that of the float as a double, and for a number
that was rounded to a few places. So a note is the count of places, and whether a comma and a space follow. `Decimals` rounds with one 128-bit product, and depends on no library whose
result could change. The writer spells each number and compares it with the source. What differs is kept as text: exponents, true doubles, odd white space. So nothing rests on the guess.

A shard of 800,000 items with four other fields took 1,630 bytes for each, of which 1,356 are the vector's three parts.

The first plan was a marker in the source. But amendments edit a stored source beneath the reader that restores it, so it must stay JSON, and any valid JSON could come from a client too. Offsets
would not do either, since a longer price moves them. So the array is left empty, and a third stored value says which of the source's arrays it is. We took it that no amendment adds or removes one, [which was wrong](bugs/update-garbles-vector-source.md), and now go by its field.

What went wrong: a source now needs its segment's reader, and the primary's lookups [kept a closed one](bugs/get-of-a-vector-fails-primary.md).

## The log

The log keeps the client's text, and packing it was 43% of the samples in a profile of a load. Loads use zstd's level 5, which hunts for repeats, and digits repeat only by chance. For one item of 3,149 bytes:

| Level | 3 | 2 | **1** | -1 |
|---|---|---|---|---|
| Bytes | 1,285 | 1,227 | **1,176** | 1,953 |
| CPU | 52 to 71 µs | 23 to 27 | **18 to 20** | 19 |

So a large slot in which over 40% of sampled bytes are digits gets level 1. Other slots keep theirs.
