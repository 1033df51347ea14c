/**
 * A rebuild as users see it: its requests, and the job that watches over the feeds of {@link io.sluice.write.rebuild}. Start with {@link
 * RebuildEndpoints}.
 */
@NullMarked
package io.sluice.rest.admin.rebuild;

import org.jspecify.annotations.NullMarked;
