/**
 * The types of field. Each says how its values are indexed, and so how they are found, sorted and shown. Read
 * {@link io.sluice.mapping.field.MappedField} first; {@link io.sluice.mapping.field.FieldSpec} lists the types.
 */
@NullMarked
package io.sluice.mapping.field;

import org.jspecify.annotations.NullMarked;
