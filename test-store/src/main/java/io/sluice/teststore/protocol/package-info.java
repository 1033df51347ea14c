/** S3's wire format, as a server sees it. Read {@link io.sluice.teststore.protocol.S3Request} first. */
@NullMarked
package io.sluice.teststore.protocol;

import org.jspecify.annotations.NullMarked;
