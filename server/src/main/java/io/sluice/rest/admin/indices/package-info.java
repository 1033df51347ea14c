/**
 * The requests about indices, aliases, templates, scripts and snapshots. {@link io.sluice.indices.metadata} carries out their changes.
 */
@NullMarked
package io.sluice.rest.admin.indices;

import org.jspecify.annotations.NullMarked;
