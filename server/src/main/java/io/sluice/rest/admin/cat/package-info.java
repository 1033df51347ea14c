/** The {@code _cat} endpoints. Each is a {@link io.sluice.rest.admin.cat.Table} of columns over some kind of row; read that first. */
@NullMarked
package io.sluice.rest.admin.cat;

import org.jspecify.annotations.NullMarked;
