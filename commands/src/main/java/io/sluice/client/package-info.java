/**
 * A client for any server that speaks the OpenSearch API. It contacts only the URLs that it was given, learns which
 * node holds which copy, and steers around nodes that are down. Read {@link io.sluice.client.Client} first.
 */
@NullMarked
package io.sluice.client;

import org.jspecify.annotations.NullMarked;
