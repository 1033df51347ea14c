/**
 * The path of a write, from any node to its shard's primary and into the log.
 *
 * <p>An <em>operation</em> names one document. A <em>batch</em> is one request's operations for one shard; it is applied
 * at one instant and makes one log record. A <em>receipt</em> is a batch's outcomes, kept so that a retry is answered
 * and not applied again. A <em>delete marker</em> is a deleted document's last version, kept for a minute.
 *
 * <p>Read {@code PrimaryShard} first, then {@code WriteRouter}.
 */
@NullMarked
package io.sluice.write;

import org.jspecify.annotations.NullMarked;
