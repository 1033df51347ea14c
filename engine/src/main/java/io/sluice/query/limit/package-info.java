/**
 * What one request's queries may take: clauses, tokens, automata, memory and time. Read {@link
 * io.sluice.query.limit.QueryScope} first.
 */
@NullMarked
package io.sluice.query.limit;

import org.jspecify.annotations.NullMarked;
