/** Parsing that several commands share. */
@NullMarked
package io.sluice.option;

import org.jspecify.annotations.NullMarked;
