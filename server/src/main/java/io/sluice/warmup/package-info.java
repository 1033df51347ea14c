/**
 * Runs a node's code before clients depend on it, since a cold JVM on few cores needs seconds for its first failover, and
 * cannot carry its share of the searches.
 *
 * <p>A <em>rehearsal</em> sends the requests of a <em>script</em> to a <em>stage</em>: a private cluster of one node and one
 * scratch shard. It shares only classes with the real node. A <em>replay</em> sends a <em>search sample</em>, which is a sample of
 * real searches, to the node's real copies. During a <em>slow start</em> other copies carry the searches, until the node has <em>settled</em>.
 *
 * <p>Read {@code WarmUp} first.
 */
@NullMarked
package io.sluice.warmup;

import org.jspecify.annotations.NullMarked;
