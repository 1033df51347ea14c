package io.sluice.mapping.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.JsonOptions;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.text.ParseException;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;

/**
 * Reads the rules of a synonym filter. A lenient one leaves out each entry that the steps before it make unusable.
 *
 * <p>Releases before 0.3.0 left out the whole rule. A rule that replaces words would stop searches from finding what was indexed
 * without it, so a filter that they defined still leaves out those. Later ones are told by {@link #MARK}.
 */
public final class SynonymRules extends SolrSynonymParser {
    /** A key of a stored filter's definition, which users are not shown. */
    public static final String MARK = "lenient_by_entry";

    private static final int BYTES_FOR_A_PAIR = 8;
    private static final CharsRef UNUSABLE = new CharsRef();

    private final boolean lenient;

    private SynonymRules(boolean expand, boolean lenient, Analyzer analyzer) {
        super(true, expand, analyzer);
        this.lenient = lenient;
    }

    /** Marks the lenient filters of an index's next settings, except those that it has had unmarked and that stay as they are. */
    public static void mark(JsonNode settingsBefore, JsonNode settingsAfter) {
        for (Map.Entry<String, JsonNode> filter :
                settingsAfter.at("/analysis/filter").properties()) {
            if (!filter.getValue().equals(settingsBefore.at("/analysis/filter").path(filter.getKey())))
                mark(filter.getValue());
        }
    }

    static JsonNode mark(JsonNode filter) {
        return filter instanceof ObjectNode options && options.has("synonyms") && options.has("lenient")
                ? options.put(MARK, "true")
                : filter;
    }

    static SynonymMap read(JsonOptions options, Chain before) {
        boolean expand = options.flag("expand", true);
        boolean lenient = options.flag("lenient", false);
        boolean old = !options.flag(MARK, false) && lenient;
        try (Analyzer analyzer = before.forSynonymRules().toAnalyzer();
                Analyzer oldAnalyzer = before.withoutSynonyms().toAnalyzer()) {
            var rules = new SynonymRules(expand, lenient, analyzer);
            var whole = new SynonymRules(expand, false, oldAnalyzer);
            for (String rule : options.texts("synonyms")) {
                try {
                    if (old && (!expand || rule.contains("=>"))) rules.addIfUsableWhole(rule, whole);
                    else rules.parse(new StringReader(rule));
                } catch (ParseException e) {
                    if (!lenient) throw options.error("cannot use the rule [" + rule + "]: " + e.getCause());
                }
            }
            return rules.build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addIfUsableWhole(String rule, SynonymRules judge) throws IOException, ParseException {
        for (String line : rule.lines().toList()) {
            judge.parse(new StringReader(line));
            parse(new StringReader(line));
        }
    }

    @Override
    public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
        try {
            return super.analyze(text, reuse);
        } catch (IllegalArgumentException e) {
            if (lenient) return UNUSABLE;
            throw e;
        }
    }

    @Override
    public void add(CharsRef input, CharsRef output, boolean keepInput) {
        // A rule maps each of its words to every other. Nothing meters a definition that is stored already.
        if (Meter.isRunning()) Meter.current().addBytes(BYTES_FOR_A_PAIR);
        if (input.length > 0 && output.length > 0) super.add(input, output, keepInput);
    }
}
