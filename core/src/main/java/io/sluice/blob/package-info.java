/**
 * Access to the bucket. {@link io.sluice.blob.BlobStore} is the S3 protocol, one request per call. Protocol code uses
 * {@link io.sluice.blob.Requests}, which adds retries, hedging and this node's share of the request cap.
 */
@NullMarked
package io.sluice.blob;

import org.jspecify.annotations.NullMarked;
