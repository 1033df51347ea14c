/**
 * The endpoints that manage indices and aliases and show the cluster's state. A change is a pure function of the
 * catalog, stored with one conditional write, so it happens whole or not at all. Health and the {@code _cat} tables are
 * views of one {@link io.sluice.rest.admin.ClusterHealth}, built from what each node says about itself when asked. Read
 * {@link io.sluice.rest.admin.AdminEndpoints} first.
 */
@NullMarked
package io.sluice.rest.admin;

import org.jspecify.annotations.NullMarked;
