/**
 * Our S3 server, which is as slow, throttled and unreliable as it is told to be. Read {@link io.sluice.teststore.S3Handler}
 * first: it takes each request, on its own virtual thread, through the faults that {@code fault} draws for it.
 * {@code protocol} is the wire format and {@code disk} keeps the objects. A <i>group</i> is several store processes,
 * its <i>members</i>, that split the keys and share one request cap.
 */
@NullMarked
package io.sluice.teststore;

import org.jspecify.annotations.NullMarked;
