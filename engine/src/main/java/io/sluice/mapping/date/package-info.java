/** Dates as OpenSearch writes them: formats, and math such as {@code now-1d/d}. Read {@link io.sluice.mapping.date.DateMath} first. */
@NullMarked
package io.sluice.mapping.date;

import org.jspecify.annotations.NullMarked;
