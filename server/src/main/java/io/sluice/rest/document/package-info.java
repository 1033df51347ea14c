/**
 * The endpoints that write and read single documents, and those that publish or merge what was written. They check a
 * request, find its indices and hand it to {@link io.sluice.write.route.WriteRouter}. Read {@code DocumentEndpoints} first.
 */
@NullMarked
package io.sluice.rest.document;

import org.jspecify.annotations.NullMarked;
