package io.sluice.search.best;

import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.query.script.DocInput;
import io.sluice.script.batch.BatchProgram;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.Matcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.ArrayUtil;

/** Fills a {@link BatchProgram}'s inputs from one shard's columns and filters. One thread uses it. */
final class BatchInputs {
    /** Fills some inputs for ascending documents. Each call is about later ones than the last. */
    @FunctionalInterface
    interface Reader {
        void read(int[] docs, int size) throws IOException;
    }

    private final Conditions shard;
    private final Map<MappedField, List<BatchProgram.Register>> byField = new LinkedHashMap<>();
    private final Map<BatchProgram.Register, Condition> filters = new LinkedHashMap<>();
    private int[] passed = {};

    BatchInputs(List<BatchProgram.Register> inputs, Conditions shard) throws IOException {
        this.shard = shard;
        for (BatchProgram.Register input : inputs) {
            switch ((DocInput) input.name()) {
                case DocInput.Count count -> add(count.field(), input);
                case DocInput.First first -> add(first.field(), input);
                case DocInput.Metres metres -> add(metres.field(), input);
                case DocInput.Among among -> add(among.field(), input);
                case DocInput.Passes(Query filter) -> filters.put(input, shard.of(filter));
            }
        }
    }

    private void add(MappedField field, BatchProgram.Register input) {
        byField.computeIfAbsent(field, _ -> new ArrayList<>(2)).add(input);
    }

    /** @param expected about how many documents it will be asked about */
    Reader open(LeafReaderContext segment, int expected) throws IOException {
        List<Reader> readers = new ArrayList<>(byField.size() + filters.size());
        for (Map.Entry<MappedField, List<BatchProgram.Register>> field : byField.entrySet())
            readers.add(ofField(field.getKey(), field.getValue(), segment));
        for (Map.Entry<BatchProgram.Register, Condition> filter : filters.entrySet()) {
            Matcher matcher = filter.getValue().open(segment, expected);
            readers.add(
                    (docs, size) -> mark(matcher, docs, size, filter.getKey().lanes()));
        }
        return (docs, size) -> {
            for (Reader reader : readers) reader.read(docs, size);
        };
    }

    private Reader ofField(MappedField field, List<BatchProgram.Register> inputs, LeafReaderContext segment)
            throws IOException {
        if (field.docValues() == MappedField.DocValues.KEYWORD)
            return new ListedKeywords(segment.reader(), field.name(), inputs);
        String name = field instanceof MappedGeoPoint places ? places.sortField() : field.name();
        ListedNumbers values = new ListedNumbers(segment.reader(), name, shard.columns());
        return (docs, size) -> {
            values.loadFirsts(docs, size);
            for (BatchProgram.Register input : inputs) {
                switch (input.name()) {
                    case DocInput.First _ -> values.firsts(field, size, input.lanes());
                    case DocInput.Metres from -> values.metres(from.latitude(), from.longitude(), size, input.lanes());
                    default -> values.counts(size, field instanceof MappedGeoPoint ? Double.NaN : 0, input.lanes());
                }
            }
        };
    }

    private void mark(Matcher filter, int[] docs, int size, double[] lanes) throws IOException {
        passed = ArrayUtil.growNoCopy(passed, size + 1);
        System.arraycopy(docs, 0, passed, 0, size);
        passed[filter.keep(passed, size)] = -1;
        for (int i = 0, next = 0; i < size; i++) {
            int differing = docs[i] ^ passed[next];
            int same = ~(differing | -differing) >>> 31;
            lanes[i] = same;
            next += same;
        }
    }
}
