package io.sluice.mapping;

import io.sluice.common.JsonOptions;
import java.util.List;

/** What a field is built from. Its constructors read the options that they know. */
record FieldSpec(String name, String type, JsonOptions options, IndexRules rules, List<MappedField> subfields) {}
