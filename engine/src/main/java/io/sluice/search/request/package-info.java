/**
 * The body of a search, parsed and checked without a mapping. Read {@link io.sluice.search.request.SearchRequest} first.
 */
@NullMarked
package io.sluice.search.request;

import org.jspecify.annotations.NullMarked;
