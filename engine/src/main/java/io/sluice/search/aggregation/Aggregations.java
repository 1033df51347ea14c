package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.index.document.Families;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.aggregation.Aggregation.Binding;
import io.sluice.search.aggregation.Aggregation.Reader;
import io.sluice.search.aggregation.Aggregation.Tally;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** The named aggregations at one level of a request. Immutable. */
public final class Aggregations {
    private static final Tally[] NO_TALLIES = {};
    private static final Set<String> BESIDE_THE_TYPE = Set.of("aggs", "aggregations", "meta");
    private static final int MAX_PER_LEVEL = 1_000;

    /** A filter is compared with no more siblings, so that parsing takes linear time. */
    private static final int MAX_COMPARED = 32;

    /** Lists of terms, ranges and filters all take up to about this many times their text, once they are bound. */
    private static final int BOUND_BYTES_PER_CHARACTER = 32;

    private static final Reader IGNORING = new Reader() {
        @Override
        public void collect(int doc, Tally tally) {}

        @Override
        public boolean tookAll(MatchBatch batch, Tally tally) {
            return true;
        }
    };

    private record Named(
            String name, Aggregation aggregation, @Nullable JsonNode meta) {}

    /** From feature level 4, the node that takes a search gives this option to each source of a composite whose keys are IP addresses. */
    public static final String BY_ADDRESS = "by_address";

    public static final Aggregations NONE = new Aggregations(List.of(), Json.object());

    private final List<Named> members;
    private final JsonNode definitions;
    private final boolean additive;
    private final boolean global;

    /** For each member, the first that selects the same documents. A shopper's choice is often repeated around every other facet. */
    private final int[] firstAlike;

    private volatile @Nullable String text;

    private Aggregations(List<Named> members, JsonNode definitions) {
        this.members = members;
        this.definitions = definitions;
        this.firstAlike = new int[members.size()];
        boolean allAdditive = true;
        boolean anyGlobal = false;
        for (int i = 0; i < firstAlike.length; i++) {
            firstAlike[i] = findFirstAlike(i);
            allAdditive &= members.get(i).aggregation().isAdditive();
            anyGlobal |= isGlobal(i);
        }
        this.additive = allAdditive;
        this.global = anyGlobal;
    }

    private int findFirstAlike(int member) {
        if (!(members.get(member).aggregation() instanceof SingleBucket single)) return member;
        for (int earlier = 0; earlier < Math.min(member, MAX_COMPARED); earlier++) {
            if (single.selectsAs(members.get(earlier).aggregation())) return earlier;
        }
        return member;
    }

    /** Takes the {@code aggs} or {@code aggregations} of a search body. */
    public static Aggregations parse(JsonOptions body) {
        return parse(body, true, Families.ROOT);
    }

    /** @param level of nesting, of the documents that they are shown */
    private static Aggregations parse(JsonOptions parent, boolean topLevel, String level) {
        JsonNode brief = parent.get("aggs");
        JsonNode full = parent.get("aggregations");
        if (brief != null && full != null) throw SluiceException.parsing("give [aggs] or [aggregations], not both");
        JsonNode definitions = brief != null ? brief : full;
        if (definitions == null) return NONE;
        if (!definitions.isObject() || definitions.size() > MAX_PER_LEVEL) {
            throw SluiceException.parsing("[aggs] must be an object with at most " + MAX_PER_LEVEL + " aggregations");
        }
        List<Named> members = new ArrayList<>(definitions.size());
        for (Map.Entry<String, JsonNode> entry : definitions.properties())
            members.add(named(entry.getKey(), entry.getValue(), topLevel, level));
        return new Aggregations(members, definitions);
    }

    private static Named named(String name, JsonNode definition, boolean topLevel, String level) {
        if (name.isEmpty() || name.contains("[") || name.contains("]") || name.contains(">")) {
            throw SluiceException.parsing("Invalid aggregation name [" + name
                    + "]. Aggregation names can contain any character except '[', ']', and '>'");
        }
        JsonOptions options = Options.of(name, definition);

        List<String> types = new ArrayList<>(1);
        for (Map.Entry<String, JsonNode> entry : definition.properties()) {
            if (!BESIDE_THE_TYPE.contains(entry.getKey())) types.add(entry.getKey());
        }
        if (types.size() != 1)
            throw SluiceException.parsing("aggregation [" + name + "] needs exactly one type, but has " + types);
        String type = types.getFirst();
        if (type.equals("global") && !topLevel) {
            throw SluiceException.illegalArgument(
                    "Aggregation [" + name + "] is global, so it can only be defined as a top level aggregation");
        }
        JsonNode body = options.require(type);
        // Its empty buckets would come from running the script on whole documents.
        if (!level.isEmpty()
                && type.equals("terms")
                && body.has("script")
                && body.path("min_doc_count").asInt(1) == 0)
            throw SluiceException.illegalArgument(
                    "[terms] does not support [script] with a [min_doc_count] of 0 inside a [nested] aggregation");
        Aggregation aggregation = type.equals("nested") || type.equals("reverse_nested")
                ? atAnotherLevel(name, type, options, level)
                : create(type, body, parse(options, false, level));
        return new Named(name, aggregation, options.get("meta"));
    }

    private static Aggregation atAnotherLevel(String name, String type, JsonOptions definition, String level) {
        JsonOptions options = Options.of(type, definition.require(type));
        String path = type.equals("nested") ? options.requireText("path") : options.text("path", Families.ROOT);
        options.finish();
        if (type.equals("nested") && path.isEmpty()) throw options.invalid("path", "must not be empty");
        Aggregations children = parse(definition, false, path);
        return type.equals("nested")
                ? new Nested(level, path, children)
                : new ReverseNested(name, level, path, children);
    }

    private static Aggregation create(String type, JsonNode body, Aggregations children) {
        if (type.equals("filter")) return SingleBucket.filter(body, children);
        JsonOptions options = Options.of(type, body);
        Aggregation aggregation = switch (type) {
            case "terms" -> new Terms(options, children);
            case "range", "date_range" -> new Ranges(type, options, children);
            case "histogram" ->
                new Histogram(
                        type,
                        new EvenGrid(options.number("interval", 0), options.number("offset", 0)),
                        options,
                        children);
            case "date_histogram" -> new Histogram(type, DateGrid.parse(options), options, children);
            case "filters" -> new Filters(options, children);
            case "missing" -> SingleBucket.missing(options, children);
            case "global" -> SingleBucket.global(children);
            case "min", "max", "sum", "avg", "stats", "value_count" ->
                childless(type, children, new Metric(type, options));
            case "extended_stats" -> childless(type, children, new ExtendedStats(type, options));
            case "percentiles" -> childless(type, children, new Percentiles(options));
            case "composite" -> new Composite(options, children);
            case "top_hits" -> childless(type, children, new TopHits(options));
            case "cardinality" -> childless(type, children, new Cardinality(options));
            default -> throw SluiceException.parsing("the aggregation type [" + type + "] is not supported");
        };
        options.finish();
        return aggregation;
    }

    private static Aggregation childless(String type, Aggregations children, Aggregation metric) {
        if (children.isEmpty()) return metric;
        throw SluiceException.illegalArgument("an aggregation of type [" + type + "] cannot accept sub-aggregations");
    }

    public boolean isEmpty() {
        return members.isEmpty();
    }

    /** Whether there are some, and {@link RootCounts} answers each. */
    boolean onlyCountRoots() {
        return !isEmpty()
                && members.stream()
                        .allMatch(member -> member.aggregation() instanceof ReverseNested up
                                && up.path.isEmpty()
                                && up.children.isEmpty());
    }

    /**
     * Adds up what some of a search's nodes wrote, and loses nothing, so that the sum can stand in for its parts. Null if these
     * aggregations need the parts themselves: a term's own error, for one, depends on which nodes reported it.
     */
    public byte @Nullable [] sumOf(List<byte[]> parts, Workspace workspace) {
        if (isEmpty() || !additive) return null;
        for (JsonNode shown : definitions.findValues(Terms.SHOW_ERROR)) {
            // Some clients send every option, with its default.
            if (!shown.asText().equals("false")) return null;
        }
        TallyBucket root = newBucket(workspace);
        for (byte[] part : parts) root.add(new Decoder(part));
        Encoder sum = new Encoder();
        root.writeTo(sum, false);
        return sum.toBytes();
    }

    /** See {@link Aggregation#isAdditive}. */
    public boolean isAdditive() {
        return additive;
    }

    /** What {@link #bind} makes, anew for each shard. */
    public long bindingBytes() {
        return BOUND_BYTES_PER_CHARACTER * (1L + text().length());
    }

    /** Two with the same text have buckets that can be added to each other. */
    public String text() {
        String known = text;
        if (known == null) text = known = definitions.toString();
        return known;
    }

    /** Whether some of them ignore the query, and so must be shown every document. */
    public boolean hasGlobal() {
        return global;
    }

    boolean isGlobal(int member) {
        return isGlobal(members.get(member).aggregation());
    }

    private static boolean isGlobal(Aggregation aggregation) {
        return aggregation instanceof SingleBucket single && single.isGlobal();
    }

    public TallyBucket newBucket(Workspace workspace) {
        workspace.charge(Workspace.BYTES_PER_BUCKET * (1L + members.size()));
        Tally[] tallies = members.isEmpty() ? NO_TALLIES : new Tally[members.size()];
        for (int i = 0; i < tallies.length; i++)
            tallies[i] = members.get(i).aggregation().newTally(workspace);
        return new TallyBucket(this, tallies);
    }

    /** For a search's bucket: either the global aggregations or the others. */
    public Bound bind(Scope scope, boolean global) throws IOException {
        return bind(scope, aggregation -> isGlobal(aggregation) == global);
    }

    Bound bind(Scope scope) throws IOException {
        return bind(scope, _ -> true);
    }

    /** It keeps nothing of what binding makes. */
    Bound boundAnewEachTime(Scope scope) {
        Scope bare = scope.withBlankConditions();
        return segment -> bind(bare.withBlankConditions()).open(segment);
    }

    private Bound bind(Scope scope, Predicate<Aggregation> wanted) throws IOException {
        List<Binding> bindings = new ArrayList<>(members.size());
        Selection[] selections = new Selection[members.size()];
        for (int i = 0; i < selections.length; i++) {
            Aggregation member = members.get(i).aggregation();
            if (!wanted.test(member)) {
                bindings.add(_ -> IGNORING);
            } else if (member instanceof SingleBucket single) {
                if (firstAlike[i] == i) selections[i] = single.select(scope);
                bindings.add(single.bind(scope, selections[firstAlike[i]]));
            } else {
                bindings.add(member.bind(scope));
            }
        }
        return segment -> {
            Reader[] readers = new Reader[bindings.size()];
            for (int i = 0; i < readers.length; i++)
                readers[i] = bindings.get(i).open(segment);
            return new Filler(readers, firstAlike);
        };
    }

    /** These aggregations on one shard. */
    @FunctionalInterface
    public interface Bound {
        Filler open(LeafReaderContext segment) throws IOException;
    }

    /** Puts one segment's documents into buckets. */
    public static final class Filler {
        /** A document may fall into a thousand buckets. */
        private static final int DOCS_BETWEEN_CHECKS = 256;

        private final Reader[] readers;
        private final int[] firstAlike;

        private Filler(Reader[] readers, int[] firstAlike) {
            this.firstAlike = firstAlike;
            this.readers = readers;
        }

        public void collect(int doc, TallyBucket bucket) throws IOException {
            bucket.count++;
            collectChildren(doc, bucket);
        }

        public void collect(MatchBatch batch, TallyBucket bucket) throws IOException {
            bucket.count += batch.size();
            batch.forgetNumbers();
            for (int i = 0; i < readers.length; i++) {
                RequestWork.checkIn();
                if (readers[i] instanceof SingleBucket.Narrowing filter) {
                    if (firstAlike[i] == i) collectNarrowed(filter.narrow(batch), i, bucket);
                    continue;
                }
                if (readers[i].tookAll(batch, bucket.tallies[i])) continue;
                int[] docs = batch.docs();
                for (int at = 0; at < batch.size(); at++) {
                    if (at % DOCS_BETWEEN_CHECKS == DOCS_BETWEEN_CHECKS - 1) RequestWork.checkIn();
                    readers[i].collect(docs[at], bucket.tallies[i]);
                }
            }
        }

        private void collectNarrowed(MatchBatch narrowed, int first, TallyBucket bucket) throws IOException {
            for (int i = first; i < readers.length; i++) {
                if (firstAlike[i] == first) ((SingleBucket.Narrowing) readers[i]).take(narrowed, bucket.tallies[i]);
            }
        }

        void collectChildren(int doc, TallyBucket bucket) throws IOException {
            for (int i = 0; i < readers.length; i++) readers[i].collect(doc, bucket.tallies[i]);
        }
    }

    /** The number that a path such as {@code in_stock>price.avg} names in each bucket, or null if it names none. */
    @Nullable
    ToDoubleFunction<TallyBucket> metric(String path) {
        for (int i = 0; i < members.size(); i++) {
            Named member = members.get(i);
            if (!path.startsWith(member.name())) continue;
            String rest = path.substring(member.name().length()).replaceFirst("^\\[(.*)]$", ".$1");
            ToDoubleFunction<Tally> metric = member.aggregation().metric(rest);
            int position = i;
            if (metric != null) return bucket -> metric.applyAsDouble(bucket.tallies[position]);
        }
        return null;
    }

    void render(Tally[] tallies, Output output) throws IOException {
        for (int i = 0; i < tallies.length; i++) {
            Named member = members.get(i);
            output.json.writeObjectFieldStart(
                    output.typedKeys ? member.aggregation().type(output) + "#" + member.name() : member.name());
            if (member.meta() != null) output.json.writeObjectField("meta", member.meta());
            tallies[i].render(output);
            output.json.writeEndObject();
        }
    }
}
