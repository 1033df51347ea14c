/**
 * Checks a bucket without changing it, also while a cluster writes to it. Read {@link
 * io.sluice.tool.verify.BucketCheck} first.
 */
@NullMarked
package io.sluice.tool.verify;

import org.jspecify.annotations.NullMarked;
