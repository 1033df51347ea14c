package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One page of the combinations of several sources' values, in order. Only a page of buckets is held at any time: a key that has
 * been pushed off its end can never come back, so the counts of those that stay are exact.
 */
final class Composite implements Aggregation {
    private static final int MAX_SOURCES = 64;
    private static final int MAX_KNOWN_CODES = 16_384;
    private static final int STEPS_PER_CHECK = 1 << 16;

    private final List<CompositePart> parts;
    private final Aggregations children;
    private final int size;
    private final @Nullable JsonNode after;

    Composite(JsonOptions options, Aggregations children) {
        this.parts = options.list("sources").stream().map(CompositePart::new).toList();
        this.children = children;
        this.size = options.integer("size", 10, 1, Workspace.MAX_BUCKETS);
        this.after = options.get("after");
        if (parts.isEmpty()
                || parts.size() > MAX_SOURCES
                || parts.stream().map(part -> part.name).distinct().count() < parts.size())
            throw options.error("needs 1 to " + MAX_SOURCES + " [sources], with different names");
        if (after != null && after.size() != parts.size())
            throw SluiceException.illegalArgument(
                    "[after] has " + after.size() + " value(s) but [sources] has " + parts.size());
    }

    @Override
    public String type(Output output) {
        return "composite";
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new FirstKeys(workspace);
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        List<Column> columns = parts.stream().map(part -> part.column(scope)).toList();
        @Nullable Object[] start = new Object[after == null ? 0 : parts.size()];
        for (int i = 0; i < start.length; i++)
            start[i] = parts.get(i).keyIn(Objects.requireNonNull(after), columns.get(i));
        Aggregations.Bound bound = children.bind(scope);
        return segment -> new Combiner(columns, segment, start, bound.open(segment), scope);
    }

    /** By so many of their first parts. */
    private int compare(@Nullable Object[] one, @Nullable Object[] other, int length) {
        int order = 0;
        for (int i = 0; i < length && order == 0; i++) order = parts.get(i).compare(one[i], other[i]);
        return order;
    }

    private final class Combiner implements Reader {
        private final List<Column> columns;
        private final List<Column.Cursor> cursors = new ArrayList<>();
        private final List<List<@Nullable Object>> values = new ArrayList<>();

        /** The key that the page comes after. It is empty for the first. */
        private final @Nullable Object[] start;

        private final @Nullable Object[] key = new Object[parts.size()];
        private final Aggregations.Filler filler;

        /** The ordinals of a first keyword that are known to be off the page of the first tally. Most documents have one. */
        private final BitSet offThePage = new BitSet();

        private final CompositeCodes codes;
        /** Where the first document with a code went. A key that is off the page stays off it. */
        private final LongObjectHashMap<Optional<Place>> byCode = new LongObjectHashMap<>();

        private @Nullable Place lastFilled;
        private @Nullable Tally first;
        private int steps;

        Combiner(
                List<Column> columns,
                LeafReaderContext segment,
                @Nullable Object[] start,
                Aggregations.Filler filler,
                Scope scope)
                throws IOException {
            this.columns = columns;
            this.start = start;
            this.filler = filler;
            this.codes = new CompositeCodes(parts, columns, scope, segment);
            for (Column column : columns) {
                cursors.add(column.open(segment));
                values.add(new ArrayList<>());
            }
        }

        @Override
        public void collect(int doc, Tally tally) throws IOException {
            if (first == null) first = tally;
            for (int i = 0; i < key.length; i++) {
                if (!read(i, doc, (FirstKeys) tally)) return;
            }
            combine(0, doc, (FirstKeys) tally);
        }

        @Override
        public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
            if (first == null) first = tally;
            long[] found = tally.equals(first) && byCode.size() < MAX_KNOWN_CODES ? codes.of(batch) : null;
            if (found == null) return false;
            int[] docs = batch.docs();
            for (int i = 0; i < batch.size(); i++) {
                Optional<Place> known = byCode.get(found[i]);
                if (known == null) collectAndRemember(docs[i], found[i], tally);
                else if (known.isPresent()) fill(docs[i], known.get());
            }
            return true;
        }

        private void fill(int doc, Place place) throws IOException {
            if (place.bucket != null) filler.collect(doc, place.bucket);
        }

        private void collectAndRemember(int doc, long code, Tally tally) throws IOException {
            lastFilled = null;
            collect(doc, tally);
            if (code != CompositeCodes.UNKNOWN) byCode.put(code, Optional.ofNullable(lastFilled));
        }

        /** Returns whether the document has any key of that part that may matter. */
        private boolean read(int part, int doc, FirstKeys page) throws IOException {
            Column.Cursor cursor = cursors.get(part);
            List<@Nullable Object> keys = values.get(part);
            keys.clear();
            int count = cursor.advance(doc);
            if (count == 0 && parts.get(part).keepsMissing) keys.add(null);
            for (; count > 0; count--) {
                if (part == 0 && page.equals(first) && cursor instanceof KeywordColumn.Ordinals ordinals) {
                    int ordinal = ordinals.next();
                    if (offThePage.get(ordinal)) continue;
                    key[0] = ordinals.term(ordinal);
                    if (isOff(page, 1)) offThePage.set(ordinal);
                    else keys.add(key[0]);
                } else {
                    Object next = parts.get(part).nextKey(columns.get(part), cursor);
                    if (keys.isEmpty() || !next.equals(keys.getLast())) keys.add(next);
                }
            }
            return !keys.isEmpty();
        }

        /** Whether so many first parts of the key rule it out. */
        private boolean isOff(FirstKeys page, int length) {
            if (page.end != null && compare(key, page.end, length) > 0) return true;
            return start.length > 0 && compare(key, start, length) < (length == key.length ? 1 : 0);
        }

        private void combine(int part, int doc, FirstKeys page) throws IOException {
            List<@Nullable Object> keys = values.get(part);
            for (int i = 0; i < keys.size(); i++) {
                if (++steps % STEPS_PER_CHECK == 0) RequestWork.checkIn();
                key[part] = keys.get(i);
                if (isOff(page, part + 1)) continue;
                if (part + 1 < key.length) {
                    combine(part + 1, doc, page);
                } else {
                    lastFilled = page.placeOf(key);
                    fill(doc, lastFilled);
                }
            }
        }
    }

    /** A key's bucket, for as long as that is on the page. */
    private static final class Place {
        private final Workspace room;
        private @Nullable TallyBucket bucket;

        Place(Workspace room, TallyBucket bucket) {
            this.room = room;
            this.bucket = bucket;
        }

        TallyBucket onThePage() {
            return Objects.requireNonNull(bucket);
        }

        void vacate() {
            bucket = null;
            room.giveBack();
        }
    }

    private final class FirstKeys implements Tally {
        private final Workspace workspace;
        private final NavigableMap<@Nullable Object[], Place> buckets =
                new TreeMap<>((one, other) -> compare(one, other, one.length));

        /** The last key, once the page is full. */
        private @Nullable Object @Nullable [] end;

        FirstKeys(Workspace workspace) {
            this.workspace = workspace;
        }

        /** That of a key past the end is vacated at once. */
        Place placeOf(@Nullable Object[] key) {
            Place place = admit(key);
            trim();
            return place;
        }

        private Place admit(@Nullable Object[] key) {
            Place place = buckets.get(key);
            if (place != null) return place;
            Workspace room = workspace.returnable();
            for (Object part : key) room.charge(part instanceof String text ? text.length() : Long.BYTES);
            place = new Place(room, children.newBucket(room));
            buckets.put(key.clone(), place);
            if (buckets.size() == size) end = buckets.lastKey();
            return place;
        }

        private void trim() {
            if (buckets.size() <= size) return;
            buckets.pollLastEntry().getValue().vacate();
            end = buckets.lastKey();
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            out.number(buckets.size());
            buckets.forEach((key, place) -> {
                for (Object part : key) Scalars.write(part, out);
                place.onThePage().writeTo(out, whole);
            });
        }

        @Override
        public void add(Decoder in) {
            @Nullable Object[] key = new Object[parts.size()];
            for (int left = in.count(); left > 0; left--) {
                for (int i = 0; i < key.length; i++) key[i] = Scalars.read(in);
                admit(key).onThePage().add(in);
                trim();
            }
        }

        @Override
        public void render(Output output) throws IOException {
            if (!buckets.isEmpty()) {
                output.json.writeObjectFieldStart("after_key");
                for (int i = 0; i < parts.size(); i++) parts.get(i).renderAfter(buckets.lastKey()[i], output);
                output.json.writeEndObject();
            }
            output.startBuckets(false);
            for (var entry : buckets.entrySet()) {
                output.startBucket(null);
                renderKey(entry.getKey(), output);
                entry.getValue().onThePage().render(output);
                output.json.writeEndObject();
            }
            output.endBuckets(false);
        }

        private void renderKey(@Nullable Object[] key, Output output) throws IOException {
            output.json.writeObjectFieldStart("key");
            for (int i = 0; i < key.length; i++) parts.get(i).render(key[i], output);
            output.json.writeEndObject();
        }
    }
}
