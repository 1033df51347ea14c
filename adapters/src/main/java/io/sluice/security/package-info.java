/**
 * Who may talk to a cluster: TLS keys, users and their roles, and the secrets that processes show each other. All of it
 * lives in one folder. Read {@link io.sluice.security.Security} first.
 */
@NullMarked
package io.sluice.security;

import org.jspecify.annotations.NullMarked;
