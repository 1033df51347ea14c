/**
 * What goes wrong in the store. A <i>rule</i> selects requests and names effects; a request's <i>fate</i> is what the
 * rules and the seed decide for it. Read {@link io.sluice.teststore.fault.FaultInjector} first.
 */
@NullMarked
package io.sluice.teststore.fault;

import org.jspecify.annotations.NullMarked;
