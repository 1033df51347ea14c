/**
 * What the deletion of an index does about jobs that need the index, or have yet to create it.
 */
@NullMarked
package io.sluice.job.deletion;

import org.jspecify.annotations.NullMarked;
