# For how long a merge waits for its replicas

## The problem

A replica that lacks a merged segment refuses searches until it has it, which takes minutes at 6 GB. A merge that waits costs segments and deleted documents, and in the end the primary's disk. Independent tests found both: healthy replicas were left behind after a restart or a hiccup, and one stuck replica stopped a shard for good.

## The rule

Each replica has a time until which it is waited for, and only signs of life move that.

| Sign | Is waited for |
|---|---|
| Its progress has changed, or it is first seen serving | 60 s more |
| It served a moment ago, and is away or stale now | 30 s from then. If it is away, only by a merge of over 64 MB |
| It lives, and no replica has the merge yet | 10 s from the start |
| Its disk is exhausted | Not at all |

When no time is left, the primary reads one byte of the object. If that fails, the store is to blame, and every replica gets 30 s from the last failure. If no replica has checked the object, the primary then reads it back, and looks at the replicas again. Whatever the signs, the wait ends after ten minutes and two seconds for each MB.

## Options

| Option | Outcome |
|---|---|
| Clear a request's failures when any byte arrives | One key that always fails would hide behind the others' success, which health exists to show |
| Clear them by the request's own bytes | It has none while it waits its turn, which is most of the time |
| By its transfer's bytes, or by others' while it waits behind them | An upload shows no bytes until a part ends, which on a slow link is longer than `_forcemerge` waits |
| **That for a stall, and 3 s without a new failure for any other** | Chosen |
| Wait a minute for every replica that is away | It was our first plan. But the read-back of a merge with no live replica would then begin only after that minute, for each merge |
| Stop the clock while the primary's own requests fail | It misses a store that fails only reads of segments. The one-byte read asks exactly that |
| No last resort, since waiting is cheap | A replica in a crash loop shows progress at each start, as it checks its files |

## What it costs

A merge that leaves a live replica behind costs one more request. A lone replica that has long been unable to fetch costs each merge 10 s and a read-back.
