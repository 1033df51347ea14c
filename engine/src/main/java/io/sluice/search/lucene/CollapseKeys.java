package io.sluice.search.lucene;

import io.sluice.error.SluiceException;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.Collection;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.grouping.GroupSelector;
import org.apache.lucene.search.grouping.SearchGroup;
import org.jspecify.annotations.Nullable;

/** Each document's value of the {@code collapse} field. Those with none form one group. */
final class CollapseKeys extends GroupSelector<Object> {
    private final MappedField field;
    private final @Nullable ValueFormat decimals;
    private final int groups;
    private final GrowingHold memory;
    private SortedSetDocValues keywords = DocValues.emptySortedSet();
    private SortedNumericDocValues numbers = DocValues.emptySortedNumeric();
    private @Nullable Object current;
    private int longestKey;
    private long countedCharacters;

    CollapseKeys(MappedField field, int groups, GrowingHold memory) {
        this.groups = groups;
        this.memory = memory;
        this.field = field;
        this.decimals = field.isDecimal() ? field.format(null, null) : null;
    }

    @Override
    public void setNextReader(LeafReaderContext segment) throws IOException {
        if (field.docValues() == MappedField.DocValues.KEYWORD)
            keywords = DocValues.getSortedSet(segment.reader(), field.name());
        else numbers = DocValues.getSortedNumeric(segment.reader(), field.name());
    }

    @Override
    public State advanceTo(int doc) throws IOException {
        current = null;
        if (keywords.advanceExact(doc)) {
            requireSingle(keywords.docValueCount());
            current = keywords.lookupOrd(keywords.nextOrd()).utf8ToString();
        } else if (numbers.advanceExact(doc)) {
            requireSingle(numbers.docValueCount());
            long value = numbers.nextValue();
            current = decimals == null
                    ? field.exact(value)
                    : Scalars.canonical(decimals.sortValue(value).numberValue());
        }
        return State.ACCEPT;
    }

    private void requireSingle(int values) {
        if (values > 1)
            throw SluiceException.illegalArgument(
                    "cannot collapse on [" + field.name() + "], as a matching document has several values of it");
    }

    @Override
    public @Nullable Object currentValue() {
        return current;
    }

    @Override
    public @Nullable Object copyValue() {
        if (current instanceof String key) count(key);
        return current;
    }

    /** The collector does not say which key a new one replaces, but it keeps no more than a page of them. */
    private void count(String key) {
        longestKey = Math.max(longestKey, key.length());
        long kept = Math.min(countedCharacters + key.length(), (long) groups * longestKey);
        memory.add(Character.BYTES * (kept - countedCharacters));
        countedCharacters = kept;
    }

    @Override
    public void setScorer(Scorable scorer) {}

    @Override
    public void setGroups(Collection<SearchGroup<Object>> groups) {}
}
