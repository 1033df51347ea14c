/**
 * The HTTP side of a node, in OpenSearch's dialect. A {@link io.sluice.rest.Route} declares an endpoint's paths, role
 * and parameters, and the server checks all three before its handler runs. An <em>index expression</em> is a list of
 * names, aliases and wildcards, which {@link io.sluice.indices.IndexResolver} turns into indices. Read {@code Route} first.
 */
@NullMarked
package io.sluice.rest;

import org.jspecify.annotations.NullMarked;
