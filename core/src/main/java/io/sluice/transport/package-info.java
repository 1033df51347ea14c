/**
 * Calls between nodes. They carry requests, answers and hints, and never index files.
 *
 * <p>Read {@link io.sluice.transport.Transport} first. Over TCP, a node has one <i>link</i> to each peer for each
 * <i>lane</i>. A link opens a <i>connection</i> when it first needs one, and replaces it when it falls silent. Many calls
 * share a connection, as <i>frames</i> that carry the call's number.
 */
@NullMarked
package io.sluice.transport;

import org.jspecify.annotations.NullMarked;
