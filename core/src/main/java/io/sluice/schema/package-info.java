/**
 * Encodes control records and messages from the declarations of their Java records. Start with {@link io.sluice.schema.Records}.
 *
 * <p>A record's <i>fixed part</i> is its components without a {@link io.sluice.schema.Tag}, in order. It never changes once released.
 * From format 6 it is followed by the <i>tagged fields</i>, which are a Protocol Buffers message, and every new field goes there. A field
 * that a reader does not know is kept, skipped or refused, but never dropped from a stored object. See docs/internals/schemas.md.
 */
package io.sluice.schema;
