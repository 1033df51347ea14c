/**
 * Scripts, in the part of OpenSearch's Painless that programs use. A request names a {@link io.sluice.script.Script}, which is
 * compiled for a {@link io.sluice.script.Purpose} and then run by a {@link io.sluice.script.Runner}, or on a document's source as a
 * {@link io.sluice.script.Rewrite}.
 *
 * <p>A script reaches a fixed table of methods and nothing else. Its steps, memory and time are bounded, and given the same clock
 * and seed it does the same again. journal/scripts.md has the reasons for the design.
 */
@NullMarked
package io.sluice.script;

import org.jspecify.annotations.NullMarked;
