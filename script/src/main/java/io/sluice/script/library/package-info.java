/**
 * Everything that a script can name or call. {@link io.sluice.script.library.Library} is the table, and the other classes hold the
 * methods whose cost depends on their input, each of which pays its {@link io.sluice.script.runtime.Run} first. None reaches
 * a class loader, a file, a thread or the network.
 */
@NullMarked
package io.sluice.script.library;

import org.jspecify.annotations.NullMarked;
