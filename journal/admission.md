# One rule for refusing searches

## The problem

Nine rules could each refuse a search, and [two rounds of tuning](sale-day.md) had missed the targets for an overload. On four nodes of one core at three times their peak, whole-catalog searches kept 75 and 78% of their goodput, at p99s of 3.2 and 2.4 s.

## The rule

[The manual](../docs/internals/searching.md#overload) states it.
