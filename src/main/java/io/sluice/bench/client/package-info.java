/**
 * A client for any server that speaks the OpenSearch API. It contacts only the URLs that it was given, learns which
 * node holds which copy, and steers around nodes that are down. Read {@link io.sluice.bench.client.Client} first.
 */
@NullMarked
package io.sluice.bench.client;

import org.jspecify.annotations.NullMarked;
