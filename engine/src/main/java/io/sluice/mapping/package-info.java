/**
 * What an index's fields are, and how JSON becomes Lucene fields. Read {@link io.sluice.mapping.Schema} first.
 *
 * <p>A <i>mapping</i> is the JSON that users send and the catalog stores. A <i>schema</i> is one version of it, compiled
 * with the index's analyzers. A mapping only grows, so a newer schema reads everything that an older one wrote.
 */
@NullMarked
package io.sluice.mapping;

import org.jspecify.annotations.NullMarked;
