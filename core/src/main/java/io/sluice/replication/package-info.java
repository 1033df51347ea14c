/**
 * The replication protocol. {@code publish} is a primary's side, {@code follow} a copy's, {@code takeover} moves a shard
 * from one writer to the next, and {@code cleanup} removes what dead writers left. {@link
 * io.sluice.replication.Replication} ties them to the controller's orders; read it first. All of it runs on fibers and
 * knows neither Lucene nor sockets, so the simulator runs it unchanged.
 */
@NullMarked
package io.sluice.replication;

import org.jspecify.annotations.NullMarked;
