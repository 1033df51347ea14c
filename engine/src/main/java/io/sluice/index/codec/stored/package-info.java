/**
 * Stored fields, each value packed by itself so that a fetch unpacks no other. Read {@link
 * io.sluice.index.codec.stored.PackedFieldsFormat} first.
 */
@NullMarked
package io.sluice.index.codec.stored;

import org.jspecify.annotations.NullMarked;
