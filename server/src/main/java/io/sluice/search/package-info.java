/** Searches, from a parsed request to the bytes of its answer. Read {@link io.sluice.search.SearchService} first. */
@NullMarked
package io.sluice.search;

import org.jspecify.annotations.NullMarked;
