/** Calls between nodes over TCP, with TLS in a secured cluster. */
@NullMarked
package io.sluice.transport.tcp;

import org.jspecify.annotations.NullMarked;
