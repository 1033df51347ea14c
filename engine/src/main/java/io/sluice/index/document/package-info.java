/**
 * The fields that every document has, whatever its mapping, and how to read them back. Read {@link
 * io.sluice.index.document.MetadataFields} first.
 */
@NullMarked
package io.sluice.index.document;

import org.jspecify.annotations.NullMarked;
