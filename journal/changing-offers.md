# Changing one offer, 50,000 times a second

## Problem

[Offers change in place](nested.md#one-offer-in-place), but the rate had never been measured. `sluice bench offers` now does. Changes to a listing race, and the answers' sequence numbers tell its model which came last.

The first run had about 10,000 a second, on 1.4 of four cores. Unlike a listing's own price, an offer's needs the source. Deciding was 60% of the CPU, and all on one thread, since a shard got more only for bytes that it indexed.
Jackson also went through each list of offers about six times.

## Changes

- The sources that updates read now earn threads for deciding. Those make no segments.
- JSON that is known to be valid is taken apart by looking for the ends of its values.
- A script's plain ASCII strings skip the parser and the generator, which were 4% of the profile.

We did not time these apart. The cores in use show the first, and the CPU for a change the other two.

| One shard, no replica, one run each | By `doc`: a second; µs; cores; bytes uploaded | By script |
|---|---|---|
| `c3482065`, 4 cores of a busy machine, 150,000 listings | 10,832; 135; 1.5; 79 | 9,636; 141; 1.4; 78 |
| `8b80cb0d4`, the same while the host took up to 27% of the CPU | 7,116; 210; 1.5; 102 | 9,831; 188; 1.8; 86. Two shorter runs had 7,365 and 7,671 |
| `c164a7e8c`, the same on a quieter host | 21,423; 114; 2.4; 69 | 17,803; 137; 2.4; 73 |
| About that commit with timers added, 8 cores of another machine, 500,000 listings, 10 s after 12 | **45,811**; 111; 5.1; 411 | **51,347**; 89; 4.6; 59 |

The runs of both ways passed their checks. The bytes are well within 1 KB. The rate is just met by script and just missed by `doc`, whose stretch probably includes the load's last merge. Ten seconds do not show what folding amendments costs in the long run.

## What is left

The shard's one turn is full: a bulk of 1,000 takes 13 to 15 ms to decide and 8 to 9 to apply. Applying includes deciding each later change to a listing in the same bulk, on one thread. Deciding those in waves would shorten it. More shards should too, and were not run.
