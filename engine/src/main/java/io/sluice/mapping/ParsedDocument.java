package io.sluice.mapping;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.IndexableField;

/** What {@link DocumentParser} made of a source. */
public sealed interface ParsedDocument {
    Set<CutInput> cutInputs();

    /** The caller may add its own fields to the list. */
    record Fields(List<IndexableField> fields, Set<CutInput> cutInputs) implements ParsedDocument {}

    /** The source has new fields. Store {@code extended}, which is the schema with that addition, then parse it again. */
    record NeedsMapping(ObjectNode addition, Schema extended, Set<CutInput> cutInputs) implements ParsedDocument {}
}
