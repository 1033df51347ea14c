# Postings, notes and rows outside the heap

Caches keep their large arrays in `Block`s, which the collector frees. The measurements are still to be written here.
