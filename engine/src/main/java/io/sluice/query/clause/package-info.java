/**
 * Ways to wrap and join Lucene's queries. Read {@link io.sluice.query.clause.Queries} first.
 */
@NullMarked
package io.sluice.query.clause;

import org.jspecify.annotations.NullMarked;
