package io.sluice.search.highlight;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedKeyword;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.mapping.field.MappedText;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.query.WantedText;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.text.UntangledPhraseQuery;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique;
import io.sluice.search.plan.Techniques;
import io.sluice.search.request.Highlight;
import io.sluice.source.SourceFilter;
import io.sluice.source.SourcePaths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageFormatter;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.search.uhighlight.WholeBreakIterator;
import org.jspecify.annotations.Nullable;

/** The {@code highlight} of each hit of one search in one index. Threads share it. */
public final class Highlighter {
    private static final int MAX_TEXT_LENGTH = 1_000_000;

    /** For one hit. Long tags around many matches could otherwise fill the heap. */
    private static final int MAX_MARKED_LENGTH = 4_000_000;

    /** What keeping track of a match is counted as, beside its tags. */
    private static final int LENGTH_PER_MATCH = 64;

    /** In the tree, and written out in blocks that are then joined. */
    private static final int BYTES_FOR_A_SHOWN_CHARACTER = 8;

    /** Each {@code top_hits} has its own, in each shard. */
    private static final int BYTES_FOR_A_TARGET = 80;

    /** Nothing claims their memory. */
    private static final int MOST_MARKERS = 16;

    private static final Pattern PLAIN_NAME = Pattern.compile("[\\w-]+");

    /** Lucene gives each value that has matches as one passage, and {@link Fragments} does the rest. */
    private static final PassageFormatter UNFORMATTED = new PassageFormatter() {
        @Override
        public Object format(Passage[] passages, String content) {
            return passages;
        }
    };

    private record Target(MappedField field, Highlight options, Query wanted, List<UntangledPhraseQuery> phrases) {}

    private final Schema schema;

    /** By field, and empty where only Lucene finds the matches. */
    private final Map<String, Optional<TermMarker>> markers = new ConcurrentHashMap<>();

    private final Map<String, Target> targets = new LinkedHashMap<>();

    /** Leaves out of a source what has no target, which costs far less than parsing it. */
    private final SourceFilter.Compiled members;

    /** The compiler is given a {@code highlight_query}, or null for the search's own query. */
    public Highlighter(List<Highlight> highlights, Schema schema, Function<@Nullable JsonNode, Query> compiler) {
        this.schema = schema;
        record Wanted(@Nullable JsonNode query, boolean anyField) {}
        record Compiled(Query wanted, List<UntangledPhraseQuery> phrases) {}
        Map<Wanted, Compiled> compiled = new HashMap<>();
        int fieldsAtOnce = 1
                + highlights.stream()
                        .mapToInt(options -> options.matchedFields().size())
                        .max()
                        .orElse(0);
        for (Highlight options : highlights) {
            Compiled made = compiled.computeIfAbsent(new Wanted(options.query(), !options.requireFieldMatch()), key -> {
                Query query = compiler.apply(key.query());
                return new Compiled(
                        WantedText.of(query, key.anyField(), fieldsAtOnce), WantedText.untangledPhrasesOf(query));
            });
            for (MappedField field : schema.fieldsMatching(options.pattern())) {
                if (field instanceof MappedTerms
                        && targets.put(field.name(), new Target(field, options, made.wanted(), made.phrases())) == null)
                    RequestWork.claim(BYTES_FOR_A_TARGET);
            }
        }
        this.members = membersOfTargets().compiled();
    }

    /** A filter that is not of plain names would parse the source itself. */
    private SourceFilter membersOfTargets() {
        if (targets.size() > MOST_MARKERS) return SourceFilter.ALL;
        List<String> names = targets.values().stream()
                .flatMap(target -> schema.sourcePaths(target.field()).stream())
                .map(path -> path.contains(".") ? path.substring(0, path.indexOf('.')) : path)
                .toList();
        return names.stream().allMatch(PLAIN_NAME.asMatchPredicate())
                ? new SourceFilter(true, names, List.of())
                : SourceFilter.ALL;
    }

    /**
     * The fragments by field name. A field that has none is left out. The check is run now and then, and the claim is told what
     * each fragment takes. Either may stop the work. Only stored fields are read from the whole source.
     */
    public ObjectNode highlight(byte[] visible, byte[] whole, ShardPlan plan, Runnable check, LongConsumer claim)
            throws IOException {
        JsonNode shown = Json.parse(members.apply(visible));
        JsonNode stored = visible.length != whole.length
                        && targets.values().stream()
                                .anyMatch(target -> target.field().stored())
                ? Json.parse(whole)
                : shown;
        ObjectNode all = Json.object();
        long markedLength = 0;
        for (Target target : targets.values()) {
            check.run();
            JsonNode tree = target.field().stored() ? stored : shown;
            List<String> values = SourcePaths.valuesAndNulls(tree, schema.sourcePaths(target.field()))
                    .flatMap(value -> Stream.ofNullable(textOf(value, target.field())))
                    .toList();
            if (values.isEmpty()) continue;
            String text = String.join(String.valueOf(Fragments.BETWEEN_VALUES), values);
            schema.rules().require(OptionalLimit.HIGHLIGHTED_LENGTH, text.length());
            if (text.length() > MAX_TEXT_LENGTH) {
                throw SluiceException.illegalArgument(
                        "a hit's [" + target.field().name() + "] has more than the " + MAX_TEXT_LENGTH
                                + " characters that can be highlighted");
            }
            Passage[] usual = usualMatches(target, text, plan, check);
            Passage[] matches = usual.length > 0 ? usual : untangledMatches(target, tree, text, check);
            int perMatch = LENGTH_PER_MATCH
                    + target.options().preTag().length()
                    + target.options().postTag().length();
            for (Passage value : matches) markedLength += value.getLength() + (long) perMatch * value.getNumMatches();
            if (markedLength > MAX_MARKED_LENGTH)
                throw CandidateLimit.tooManyMatches(target.field().name());
            boolean html = target.field() instanceof MappedText words && Trait.STRIPS_HTML.isOf(words.analyzer());
            boolean uncut =
                    target.field().type().equals("keyword") || target.options().fragments() == 0;
            for (String fragment : new Fragments(text, target.options(), uncut, html, check).of(matches)) {
                claim.accept((long) BYTES_FOR_A_SHOWN_CHARACTER * fragment.length());
                all.withArrayProperty(target.field().name()).add(fragment);
            }
        }
        return all;
    }

    /** The same for a source of which the mapping hides nothing. */
    public ObjectNode highlight(byte[] source, Runnable check, LongConsumer claim) throws IOException {
        return highlight(source, source, new ShardPlan(Techniques.NONE), check, claim);
    }

    /** Null if the field leaves the value out. */
    private static @Nullable String textOf(JsonNode value, MappedField field) {
        if (value.isNull()) return field.indexedText(value);
        return field instanceof MappedKeyword keyword && keyword.isTooLong(value.asText()) ? null : value.asText();
    }

    private Passage[] usualMatches(Target target, String text, ShardPlan plan, Runnable check) throws IOException {
        TermMarker marker = plan.allows(Technique.Query.MARKERS) ? markerOf(target, check) : null;
        Passage[] found =
                marker == null ? null : AnalysisMeter.forTexts(_ -> check.run()).run(() -> marker.find(text, check));
        if (found == null)
            return AnalysisMeter.forTexts(_ -> check.run()).run(() -> matches(target, target.wanted(), text, check));
        plan.onUsed(Technique.Query.MARKERS);
        return found;
    }

    private @Nullable TermMarker markerOf(Target target, Runnable check) {
        String field = target.field().name();
        Optional<TermMarker> known = markers.get(field);
        if (known != null) return known.orElse(null);
        if (markers.size() >= MOST_MARKERS || !target.options().matchedFields().isEmpty()) return null;
        Analyzer analyzer = schema.offsetAnalyzerOf(field);
        var marks = luceneOf(target.options(), analyzer, check).marksOf(field, target.wanted());
        TermMarker marker = marks == null ? null : TermMarker.of(field, analyzer, marks);
        markers.put(field, Optional.ofNullable(marker));
        return marker;
    }

    /** Their words may lie apart in the index, so they are marked only where nothing else is, and the source has the phrase. */
    private Passage[] untangledMatches(Target target, JsonNode source, String text, Runnable check) throws IOException {
        List<Query> wanted = new ArrayList<>();
        for (UntangledPhraseQuery phrase : target.phrases()) {
            if (!phrase.field().equals(target.field().name())) continue;
            Query words = phrase.wantedIn(source, AnalysisMeter.forTexts(_ -> check.run()));
            if (words != null) wanted.add(words);
        }
        if (wanted.isEmpty()) return new Passage[0];
        Query any = WantedText.of(Queries.any(wanted), false, 1);
        return AnalysisMeter.forTexts(_ -> check.run()).run(() -> matches(target, any, text, check));
    }

    private Passage[] matches(Target target, Query wanted, String text, Runnable check) throws IOException {
        try (Analyzer ofFields = schema.offsetAnalyzer();
                Analyzer analyzer = new CandidateLimit(ofFields, wanted, check)) {
            Object found = luceneOf(target.options(), analyzer, check)
                    .highlightWithoutSearcher(target.field().name(), wanted, text, MAX_TEXT_LENGTH);
            return found instanceof Passage[] passages ? passages : new Passage[0];
        }
    }

    private static StoppableHighlighter luceneOf(Highlight options, Analyzer analyzer, Runnable check) {
        UnifiedHighlighter.Builder builder = UnifiedHighlighter.builderWithoutSearcher(analyzer)
                .withBreakIterator(WholeBreakIterator::new)
                .withFormatter(UNFORMATTED)
                .withMaxNoHighlightPassages(0)
                .withMaskedFieldsFunc(_ -> Set.copyOf(options.matchedFields()));
        if (!options.requireFieldMatch()) builder.withFieldMatcher(_ -> true);
        return new StoppableHighlighter(builder, check);
    }
}
