/**
 * What a compiled script needs while it runs: its variables and its limits ({@link io.sluice.script.runtime.Run}, to be read
 * first), and the operators for values whose types are not known before.
 */
@NullMarked
package io.sluice.script.runtime;

import org.jspecify.annotations.NullMarked;
