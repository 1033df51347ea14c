/**
 * Lucene's analyzers under OpenSearch's names and defaults. Read {@link io.sluice.mapping.analysis.Analyzers} first.
 * Word lists are always inline: no setting makes a node read a file.
 */
@NullMarked
package io.sluice.mapping.analysis;

import org.jspecify.annotations.NullMarked;
