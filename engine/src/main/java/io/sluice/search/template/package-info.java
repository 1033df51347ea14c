/**
 * Search templates in Mustache. Start with {@link io.sluice.search.template.SearchTemplate}. A parameter fills one place in the JSON, and never
 * changes what is around it.
 */
@NullMarked
package io.sluice.search.template;

import org.jspecify.annotations.NullMarked;
