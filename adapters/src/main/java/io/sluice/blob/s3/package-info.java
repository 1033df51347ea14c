/**
 * The bucket, reached through the AWS SDK. Read {@link io.sluice.blob.s3.S3BlobStore} first. A <i>call</i> is one
 * request with its deadline; a <i>partition</i> is one process of a store that splits its keys over several.
 */
@NullMarked
package io.sluice.blob.s3;

import org.jspecify.annotations.NullMarked;
