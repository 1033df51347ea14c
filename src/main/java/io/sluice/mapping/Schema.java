package io.sluice.mapping;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** One version of an index's mapping, compiled. Immutable. */
@SuppressWarnings("DoNotCallSuggester")
public final class Schema {
    private Schema() {}

    /** Compiles and validates; what is wrong is a 400. */
    public static Schema of(ObjectNode settings, ObjectNode mappings) {
        throw new UnsupportedOperationException();
    }

    public ObjectNode mappings() {
        throw new UnsupportedOperationException();
    }

    public Schema merge(ObjectNode addition) {
        throw new UnsupportedOperationException();
    }

    public Schema mergeDynamic(ObjectNode addition) {
        throw new UnsupportedOperationException();
    }

    public @Nullable MappedField field(String name) {
        throw new UnsupportedOperationException();
    }

    public List<MappedField> fieldsMatching(String pattern) {
        throw new UnsupportedOperationException();
    }

    public boolean routingRequired() {
        throw new UnsupportedOperationException();
    }

    public Analyzer indexAnalyzer() {
        throw new UnsupportedOperationException();
    }
}
