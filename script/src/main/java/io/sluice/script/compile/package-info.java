/**
 * Turns a script into a hidden class. {@link io.sluice.script.compile.Compiler} is the entry. One pass over the parse tree checks
 * types and yields {@link io.sluice.script.compile.Code}, which then writes bytecode. That calls only the runtime and the library's table.
 */
@NullMarked
package io.sluice.script.compile;

import org.jspecify.annotations.NullMarked;
