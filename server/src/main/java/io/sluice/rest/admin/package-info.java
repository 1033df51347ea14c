/**
 * The endpoints that manage indices and show the cluster's state. {@link io.sluice.rest.admin.AdminEndpoints} puts together those of
 * {@code indices}, {@code cluster} and {@code cat}, which all draw on {@code health}.
 */
@NullMarked
package io.sluice.rest.admin;

import org.jspecify.annotations.NullMarked;
