/**
 * A node's primaries. A batch is applied at one instant and makes one log record. A <em>receipt</em> is a batch's
 * outcomes, kept so that a retry is answered and not applied again. A <em>delete marker</em> is a deleted document's last
 * version, kept for a minute.
 *
 * <p>{@link io.sluice.write.primary.Primaries} is the only way in. Read {@code PrimaryShard} first.
 */
@NullMarked
package io.sluice.write.primary;

import org.jspecify.annotations.NullMarked;
