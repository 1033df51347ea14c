/** Calls between nodes. They carry requests, answers and hints, and never index files. */
@NullMarked
package io.sluice.transport;

import org.jspecify.annotations.NullMarked;
