/**
 * The values of much-read fields, packed in memory for each segment. Read {@link io.sluice.search.column.SegmentColumns} first.
 */
@NullMarked
package io.sluice.search.column;

import org.jspecify.annotations.NullMarked;
