/**
 * What stands between a request and its handler: who sent it, whether they may, and the record of it. A key or token may use a route only
 * by a line in {@link io.sluice.rest.guard.RouteRules}, so read that first.
 */
@NullMarked
package io.sluice.rest.guard;

import org.jspecify.annotations.NullMarked;
