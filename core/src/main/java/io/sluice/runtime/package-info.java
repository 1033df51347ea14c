/**
 * Time and concurrency for the replication protocol. Protocol code is written as plain blocking code on
 * {@link io.sluice.runtime.Fibers}, which the simulator replaces with a seeded scheduler and a virtual clock.
 */
@NullMarked
package io.sluice.runtime;

import org.jspecify.annotations.NullMarked;
