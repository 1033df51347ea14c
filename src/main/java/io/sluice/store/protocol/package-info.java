/** S3's wire format, as a server sees it. Read {@link io.sluice.store.protocol.S3Request} first. */
@NullMarked
package io.sluice.store.protocol;

import org.jspecify.annotations.NullMarked;
