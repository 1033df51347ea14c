/**
 * The standard traffic, as pure functions of a seed. An <em>item</em> is a number, a <em>revision</em> names one write
 * to it, and a {@link io.sluice.bench.traffic.Listing} is computed from the two, so an answer can be checked without
 * keeping what was sent. Read {@link io.sluice.bench.traffic.Marketplace} first.
 */
@NullMarked
package io.sluice.bench.traffic;

import org.jspecify.annotations.NullMarked;
