/** Cleanup of what no running writer looks after. The controller's node runs it, but any number may do so safely. */
@NullMarked
package io.sluice.replication.cleanup;

import org.jspecify.annotations.NullMarked;
