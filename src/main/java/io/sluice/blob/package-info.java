/** Access to the bucket. {@link io.sluice.blob.BlobStore} is the S3 protocol, one request per call. */
@NullMarked
package io.sluice.blob;

import org.jspecify.annotations.NullMarked;
