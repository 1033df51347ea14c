/** A local cluster wired for breaking, and the seeded faults that break it. Read {@link io.sluice.check.fault.Faults} first. */
@NullMarked
package io.sluice.check.fault;

import org.jspecify.annotations.NullMarked;
