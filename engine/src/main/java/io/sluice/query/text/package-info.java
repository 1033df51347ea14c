/**
 * From analyzed text to clauses, synonyms included. Read {@link io.sluice.query.text.TextMatcher} first.
 */
@NullMarked
package io.sluice.query.text;

import org.jspecify.annotations.NullMarked;
