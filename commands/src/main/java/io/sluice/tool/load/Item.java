package io.sluice.tool.load;

/** One line of the input, as the two lines of a bulk. */
record Item(long line, String id, String action) {}
