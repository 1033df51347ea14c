/** {@link io.sluice.tool.export.ExportCommand} writes the pages of a {@link io.sluice.tool.export.Scroll} as lines that {@code sluice load} takes. */
@NullMarked
package io.sluice.tool.export;

import org.jspecify.annotations.NullMarked;
