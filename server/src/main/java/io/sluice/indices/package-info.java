/**
 * Finding indices by name. An <em>index expression</em> is a list of names, aliases and wildcards, which {@link
 * io.sluice.indices.IndexResolver} turns into indices. Requests and jobs both use it.
 */
@NullMarked
package io.sluice.indices;

import org.jspecify.annotations.NullMarked;
