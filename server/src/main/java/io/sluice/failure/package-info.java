/**
 * How a failure is shown to clients, in an answer or in the stored result of a job.
 */
@NullMarked
package io.sluice.failure;

import org.jspecify.annotations.NullMarked;
