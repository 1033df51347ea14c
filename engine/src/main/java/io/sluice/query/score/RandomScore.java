package io.sluice.query.score;

import io.sluice.mapping.field.MappedField;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * An evenly spread number from 0 up to 1. A seed and a value of the field give the same one on every copy.
 *
 * @param field null to go by the document's place in its segment, which is quickest and does not last
 */
public record RandomScore(int seed, @Nullable MappedField field) implements ScoreFunction {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    @Override
    public double most(IndexReader shard) {
        return 1;
    }

    @Override
    public Values open(LeafReader segment, IOFunction<String, Numbers> fields) throws IOException {
        if (field == null) {
            IndexReader.CacheHelper core = segment.getCoreCacheHelper();
            long salt = core == null ? 0 : (long) core.getKey().hashCode() << Integer.SIZE;
            return (doc, _) -> spread(salt + doc);
        }
        if (field.docValues() == MappedField.DocValues.KEYWORD) {
            SortedSetDocValues words = DocValues.getSortedSet(segment, field.name());
            return (doc, _) -> spread(
                    words.advanceExact(doc)
                            ? StringHelper.murmurhash3_x86_32(words.lookupOrd(words.nextOrd()), seed)
                            : 0);
        }
        Numbers numbers = fields.apply(field.name());
        return (doc, _) -> spread(numbers.moveTo(doc) > 0 ? numbers.next() : Long.MIN_VALUE);
    }

    private double spread(long value) {
        return new SplittableRandom(value ^ Long.rotateLeft(seed * GOLDEN, 29)).nextFloat();
    }

    @Override
    public List<String> namedFields() {
        return field == null ? List.of() : List.of(field.name());
    }
}
