/**
 * Queries that find a document by the objects nested in it. Searches take nested documents for deleted, so nothing here looks at live
 * documents: a family lives or dies with its root. Start with {@link io.sluice.query.nested.NestedQuery}.
 */
@NullMarked
package io.sluice.query.nested;

import org.jspecify.annotations.NullMarked;
