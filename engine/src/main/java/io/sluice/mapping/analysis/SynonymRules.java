package io.sluice.mapping.analysis;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.CompiledSynonyms.Unusable;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Reads the rules of a synonym filter. A lenient one leaves out each entry that the steps before it make unusable. */
final class SynonymRules extends SolrSynonymParser {
    /** While the rules are read. The compiled map takes far less. */
    private static final int BYTES_FOR_A_PAIR = 20;

    private static final int STEPS_FOR_A_PAIR = 4;
    private static final CharsRef UNUSABLE = new CharsRef();

    /** From this many pairs on, one list is read at a time. Each may take as much for a moment as all requests together. */
    private static final int MANY_PAIRS = 200_000;

    private static final ReentrantLock READING_MANY = new ReentrantLock();

    /** Lucene's parser makes a buffer of 16 KB for each text. */
    private static final int LINES_AT_ONCE = 64;

    private final boolean lenient;
    /** Null unless entries may be read without an earlier {@code synonym_graph}. */
    private final @Nullable Analyzer withoutSynonyms;
    /** Null for a definition that is stored already, and must compile. */
    private final @Nullable AnalysisMeter meter = AnalysisMeter.isRunning() ? AnalysisMeter.current() : null;

    private final SynonymPairs collected;
    private long pairs;

    /** Whether an unusable entry is only noted, as {@link #fault}, where it would end the reading. */
    private boolean forgiving;

    private @Nullable String fault;

    private SynonymRules(
            boolean expand,
            boolean lenient,
            Analyzer analyzer,
            @Nullable Analyzer withoutSynonyms,
            LongConsumer claim) {
        super(true, expand, analyzer);
        this.collected = new SynonymPairs(claim);
        this.withoutSynonyms = withoutSynonyms;
        this.lenient = lenient;
    }

    /**
     * Reads the filter's options at once, since a set that is compiled already does not need the result. Releases before 0.3.0 read
     * rules through every step as it is, and took each whole or not at all.
     *
     * @param ofSet false for rules in the settings, which are refused if one is unusable. A set is stored already, and must compile for any index
     */
    static SynonymSource.Compiler compiler(JsonOptions options, Chain before, Edition edition, boolean ofSet) {
        boolean lenient = options.flag("lenient", false);
        boolean expand = options.flag("expand", true);
        return (lines, claim) -> {
            CompiledSynonyms compiled = read(lines, lenient, expand, before, edition, ofSet, claim);
            if (ofSet || compiled.unusable().isEmpty()) return compiled;
            Unusable unusable = compiled.unusable().getFirst();
            throw options.error("cannot use the rule [" + unusable.rule() + "]: " + unusable.complaint());
        };
    }

    private static CompiledSynonyms read(
            Iterable<String> lines,
            boolean lenient,
            boolean expand,
            Chain before,
            Edition edition,
            boolean ofSet,
            LongConsumer claim) {
        boolean corrected = edition.includes(Edition.SINCE_0_3);
        // A set indexes nothing, so no document depends on how an earlier release has read it.
        boolean asMeant = ofSet || edition.includes(Edition.SINCE_0_7);
        Chain steps = (asMeant ? before.withoutDecompounding() : before).forSynonymRules(corrected);
        // An entry that OpenSearch leaves out would take words from the entries that it applies, and lose their hits.
        Chain others = lenient && edition.includes(Edition.SINCE_0_4) ? steps : steps.withoutSynonyms();
        try (Analyzer analyzer = analyzerOf(steps);
                Analyzer withoutSynonyms = others.equals(steps) ? null : analyzerOf(others)) {
            var rules = new SynonymRules(expand, lenient && corrected, analyzer, withoutSynonyms, claim);
            rules.forgiving = ofSet;
            List<Unusable> unusable = new ArrayList<>();
            boolean hasCjk = false;
            Iterator<String> next = lines.iterator();
            for (int from = 1; next.hasNext() && (ofSet || unusable.isEmpty()); from += LINES_AT_ONCE) {
                List<String> some = new ArrayList<>(LINES_AT_ONCE);
                while (some.size() < LINES_AT_ONCE && next.hasNext())
                    some.add(asMeant ? SynonymSet.asMeant(next.next()) : next.next());
                String text = String.join("\n", some);
                hasCjk = hasCjk || text.codePoints().anyMatch(SpelledForms::isCjk);
                if (rules.faultIn(text) == null) continue;
                // A pair that is added twice counts once.
                for (int at = 0; at < some.size(); at++) {
                    String fault = rules.faultIn(some.get(at));
                    if (fault == null || lenient) continue;
                    unusable.add(new Unusable(from + at, some.get(at), fault));
                    claim.accept(unusable.getLast().heapBytes());
                }
            }
            return new CompiledSynonyms(rules.build(), hasCjk, unusable);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            if (READING_MANY.isHeldByCurrentThread()) READING_MANY.unlock();
        }
    }

    /** Adds the rules of a text. It returns why it has stopped early, or why it has left out an entry though it is not lenient. */
    private @Nullable String faultIn(String text) throws IOException {
        fault = null;
        try {
            parse(new StringReader(text));
            return lenient ? null : fault;
        } catch (ParseException e) {
            return String.valueOf(e.getCause());
        }
    }

    private static Analyzer analyzerOf(Chain steps) {
        return AnalysisMeter.isRunning() ? steps.toAnalyzer() : Analyzers.unmetered(steps.toAnalyzer());
    }

    @Override
    public SynonymMap build() throws IOException {
        SynonymMap map = collected.build();
        if (meter != null) meter.releaseBytes(BYTES_FOR_A_PAIR * pairs);
        if (map.fst != null) AnalysisMeter.onCompiled(map.fst.ramBytesUsed() + map.words.ramBytesUsed());
        return map;
    }

    @Override
    public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
        try {
            return analyzeAsOneRow(text, reuse);
        } catch (IllegalArgumentException | SluiceException e) {
            boolean excused = forgiving
                    ? meter == null || e instanceof IllegalArgumentException
                    : lenient && e instanceof IllegalArgumentException;
            if (!excused) throw e;
            fault = e.getMessage();
            return UNUSABLE;
        }
    }

    /** An entry to which an earlier list adds synonyms is read without them. A text that has it has that path too. */
    private CharsRef analyzeAsOneRow(String text, CharsRefBuilder reuse) throws IOException {
        try {
            return super.analyze(text, reuse);
        } catch (IllegalArgumentException e) {
            if (withoutSynonyms == null) throw e;
            return new SolrSynonymParser(true, true, withoutSynonyms).analyze(text, reuse);
        }
    }

    @Override
    public void add(CharsRef input, CharsRef output, boolean keepInput) {
        // A rule maps each of its words to every other.
        if (++pairs == MANY_PAIRS) READING_MANY.lock();
        if (meter != null) {
            meter.addSteps(STEPS_FOR_A_PAIR);
            meter.addBytes(BYTES_FOR_A_PAIR);
        }
        if (input.length > 0 && output.length > 0) collected.add(input, output, keepInput);
    }
}
