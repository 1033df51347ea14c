package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.query.limit.Automatons;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.plan.Techniques;
import io.sluice.search.request.HitContents;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.syntax.Options;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search body as it travels between nodes, with its meaning. Bodies with the same bytes are equal. */
public final class SearchBody {
    private static final int MAX_BYTES = 4 << 20;

    /** A tree of small JSON values takes about this many times its text. */
    private static final int MEMORY_PER_BYTE = 24;

    /** No cache counts it. */
    private static final int MOST_KEPT_FOR_FETCHING = 512;

    /** The options that say what a hit shows, and need no query for it. */
    private static final List<String> OF_HITS = List.of(
            "_source", "hidden_source", "stored_fields", "fields", "docvalue_fields", "version", "seq_no_primary_term");

    private final byte[] bytes;

    /** Its query may be a stand-in. */
    private final JsonNode json;

    private final int hash;
    private final SearchRequest request;
    private final Aggregations aggregations;
    private final List<TermsLookup> lookups;
    private final List<String> aggregatedFields;
    private final boolean usesStoredScripts;
    private final List<Long> rankers;
    private final boolean profiled;
    private final Techniques disabled;
    private final boolean namesIndexField;
    private final boolean mayShowInHits;
    private final boolean namesComposite;

    /** Null for a body that was parsed as a whole. */
    private final @Nullable SearchBody frame;

    private volatile @Nullable SearchBody forFetching;
    private int automatonBytes;
    private volatile boolean repeats;

    /** Parses it. {@link SearchBodies} does so once for a body that repeats. */
    public SearchBody(byte[] bytes) {
        requireSmall(bytes);
        this.bytes = bytes;
        this.hash = Arrays.hashCode(bytes);
        this.json = Json.parse(bytes);
        Mentions mentions = new Mentions(json);
        // The rest can be checked without their sources.
        this.usesStoredScripts = mentions.mayReferElsewhere && StoredScriptUses.fill(json, _ -> "");
        this.rankers = mentions.mayReferElsewhere ? RankerUses.tagsIn(json) : List.of();
        JsonOptions options = Options.of("search", json.isMissingNode() ? Json.object() : json);
        this.request = SearchRequest.parse(options);
        this.aggregations = RequestWork.reportingTo(
                this::countAutomaton, () -> Automatons.sharingEffort(() -> Aggregations.parse(options)));
        this.profiled = options.flag("profile", false);
        JsonNode patterns = options.get(Techniques.OPTION);
        this.disabled = patterns == null ? Techniques.NONE : Techniques.parse(patterns);
        options.finish();
        this.namesIndexField = mentions.namesIndexField;
        this.mayShowInHits = mentions.mayShowInHits;
        this.namesComposite = mentions.namesComposite && !aggregations.isEmpty();
        this.frame = null;
        this.lookups = mentions.mayReferElsewhere ? TermsLookup.in(json) : List.of();
        this.aggregatedFields = aggregations.isEmpty() ? List.of() : List.copyOf(mentions.fields);
    }

    private SearchBody(byte[] bytes, SearchBody frame, JsonNode query, Mentions inQuery) {
        this.bytes = bytes;
        this.hash = Arrays.hashCode(bytes);
        this.json = frame.json;
        this.usesStoredScripts = false;
        this.rankers = List.of();
        this.request = frame.request.withQuery(query);
        this.aggregations = frame.aggregations;
        this.automatonBytes = frame.automatonBytes;
        this.profiled = frame.profiled;
        this.disabled = frame.disabled;
        this.namesIndexField = frame.namesIndexField || inQuery.namesIndexField;
        this.mayShowInHits = frame.mayShowInHits || inQuery.mayShowInHits;
        this.namesComposite = frame.namesComposite;
        this.frame = frame;
        this.lookups = List.of();
        this.aggregatedFields = frame.aggregatedFields;
    }

    /** The body of which this is the frame. Null if that must be parsed as a whole. */
    @Nullable
    SearchBody around(FramedQuery whole) {
        return usesStoredScripts || !lookups.isEmpty() || !rankers.isEmpty()
                ? null
                : new SearchBody(whole.bytes, this, whole.query, whole.mentions);
    }

    private void countAutomaton(long size) {
        if (automatonBytes + size > Automatons.MAX_BYTES)
            throw SluiceException.illegalArgument(
                    "the patterns of the aggregations are too complex together. Use fewer, or simpler ones");
        automatonBytes += (int) size;
    }

    /**
     * One that renders found hits as this does. Most searches of an application then have the same, so a node that fetches for them
     * parses and compiles nothing.
     */
    public SearchBody forFetching() {
        if (!showsPlainHits()) return this;
        if (frame != null) return frame.forFetching();
        SearchBody known = forFetching;
        if (known == null) {
            known = withOptionsOfHitsOnly();
            if (known.bytes.length <= MOST_KEPT_FOR_FETCHING) forFetching = known;
        }
        return known;
    }

    private SearchBody withOptionsOfHitsOnly() {
        ObjectNode shown = Json.object();
        for (String option : OF_HITS) {
            if (json.has(option)) shown.set(option, json.get(option));
        }
        return new SearchBody(Json.toBytes(shown));
    }

    /** Whether rendering a hit only reads it, and needs no query. */
    public boolean showsPlainHits() {
        HitContents contents = request.contents();
        return !mayShowInHits
                && !contents.explain()
                && request.refinements().logs().isEmpty()
                && contents.highlights().isEmpty()
                && contents.scriptFields().isEmpty()
                && request.collapse() == null;
    }

    /** What it holds beyond its text as a tree. */
    public int automatonBytes() {
        return automatonBytes;
    }

    public static void requireSmall(byte[] bytes) {
        requireSmall(bytes.length);
    }

    static void requireSmall(long bytes) {
        if (bytes > MAX_BYTES) {
            throw SluiceException.illegalArgument(
                    "the search body has " + bytes + " bytes, and the limit is " + MAX_BYTES);
        }
    }

    /** The caller must not change them. */
    public byte[] bytes() {
        return bytes;
    }

    public SearchRequest request() {
        return request;
    }

    public Aggregations aggregations() {
        return aggregations;
    }

    /** The fields that its aggregations name, and perhaps others. */
    public List<String> aggregatedFields() {
        return aggregatedFields;
    }

    /** What must be fetched and put into the body before any shard can run it. */
    public List<TermsLookup> lookups() {
        return lookups;
    }

    /** If so, no shard can run it before {@link StoredScriptUses#inline}. */
    public boolean usesStoredScripts() {
        return usesStoredScripts;
    }

    /** The tags of what its {@code sltr} queries name. If it has any, no shard can run it before {@link RankerUses#resolve}. */
    public List<Long> rankers() {
        return rankers;
    }

    /** Whether it may have a query on {@code _index}. */
    public boolean namesIndexField() {
        return namesIndexField;
    }

    /** Whether it may have {@link AddressSources}. */
    public boolean namesComposite() {
        return namesComposite;
    }

    /** If so, it must be run even if its answer is known. */
    public boolean profiled() {
        return profiled;
    }

    /** Those that the request turns off. Its indices may turn off more. */
    public Techniques disabled() {
        return disabled;
    }

    /** Whether it has come more than once lately, so that what is made from it is worth keeping. */
    public boolean repeats() {
        return repeats;
    }

    void cameAgain() {
        repeats = true;
    }

    /** An estimate, for the caches that hold it. */
    public int memoryBytes() {
        return 512 + bytes.length * MEMORY_PER_BYTE + automatonBytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SearchBody body && hash == body.hash && Arrays.equals(bytes, body.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
