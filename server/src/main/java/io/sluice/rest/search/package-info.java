/** The search endpoints. Read {@link io.sluice.rest.search.SearchEndpoints} first. */
@NullMarked
package io.sluice.rest.search;

import org.jspecify.annotations.NullMarked;
