/** The routes under {@code _security}: API keys, named roles, and who a sender is. */
@NullMarked
package io.sluice.rest.admin.security;

import org.jspecify.annotations.NullMarked;
