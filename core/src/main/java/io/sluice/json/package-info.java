/** JSON as every part of Sluice reads and writes it. */
@NullMarked
package io.sluice.json;

import org.jspecify.annotations.NullMarked;
