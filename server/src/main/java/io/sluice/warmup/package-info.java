/**
 * Runs a node's code before clients depend on it, since a cold JVM on few cores needs seconds for its first failover, and
 * cannot carry its share of the searches.
 *
 * <p>A <em>rehearsal</em> sends the requests of a <em>script</em> to a <em>stage</em>: a private cluster of one node and one
 * scratch shard. It shares only classes with the real node. Nothing here can reach the bucket, another node or a real shard.
 * During a <em>slow start</em> other replicas carry the node's searches, and it takes them back in steps.
 *
 * <p>Read {@code WarmUp} first.
 */
@NullMarked
package io.sluice.warmup;

import org.jspecify.annotations.NullMarked;
