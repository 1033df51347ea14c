package io.sluice.access;

import io.sluice.schema.Tag;

/**
 * A role that a JWT can name.
 *
 * @param descriptors a JSON object whose one member is the role, under its name
 */
public record NamedRole(@Tag(1) String name, @Tag(2) String descriptors) {}
