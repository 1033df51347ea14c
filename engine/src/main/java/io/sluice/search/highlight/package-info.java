/**
 * Marks a query's matches in a hit's text. Lucene finds the matches by analyzing the source again, so nothing is indexed for it. A
 * <em>fragment</em> is a stretch of one value that is shown. Read {@link io.sluice.search.highlight.Highlighter} first.
 */
@NullMarked
package io.sluice.search.highlight;

import org.jspecify.annotations.NullMarked;
