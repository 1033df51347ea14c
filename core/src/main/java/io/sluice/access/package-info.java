/**
 * What a sender may do. {@link io.sluice.access.Grants} are privileges over patterns of names, and a {@link io.sluice.access.Scope} is
 * the part of them that one request needs. The {@link io.sluice.access.Keyring} holds the keys and roles that carry grants. Read {@code
 * Grants} first.
 */
@NullMarked
package io.sluice.access;

import org.jspecify.annotations.NullMarked;
