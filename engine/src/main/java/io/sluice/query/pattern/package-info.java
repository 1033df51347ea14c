/**
 * Queries that stand for many terms: prefixes, wildcards, regular expressions and misspellings. Read {@link
 * io.sluice.query.pattern.Patterns} first.
 */
@NullMarked
package io.sluice.query.pattern;

import org.jspecify.annotations.NullMarked;
