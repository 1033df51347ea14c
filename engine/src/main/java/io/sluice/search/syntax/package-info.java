/** What the parts of a search body have in common: strict options, and fields that no mapping names. */
@NullMarked
package io.sluice.search.syntax;

import org.jspecify.annotations.NullMarked;
