# Laying out a large shard for its searches

A search-box search on 31M listings cost 3 ms, and [thirty small changes](switched-by-lot.md) gained 2 to 3%. So we changed where the listings lie.

## Joining piles

A load left 25 segments. Merged into 4, the same shard took 2.79 ms a search against 3.63, side by side in `bench/search-box-rig`.
