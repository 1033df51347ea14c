package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Chain.Filter;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.cn.smart.HMMChineseTokenizer;
import org.apache.lucene.analysis.cn.smart.SmartChineseAnalyzer;
import org.apache.lucene.analysis.compound.DictionaryCompoundWordTokenFilter;
import org.apache.lucene.analysis.path.PathHierarchyTokenizer;
import org.apache.lucene.analysis.path.ReversePathHierarchyTokenizer;

/**
 * The steps that go by a dictionary, and {@code path_hierarchy}. Release 0.5.0 has none of them, so only an index of feature level 3
 * may name one. A language's dictionary is loaded at its first use, and stays.
 */
final class DictionarySteps {
    static final Set<String> ANALYZERS = Set.of("smartcn");
    static final Set<String> TOKENIZERS = Set.of("smartcn_tokenizer", "path_hierarchy");
    static final Set<String> FILTERS = Set.of("smartcn_stop", "dictionary_decompounder");

    private static final int BYTES_FOR_A_WORD = 48;
    private static final int MAX_PART_LENGTH = 64;

    /** Lucene lists all the parts of a token before a meter sees the first. */
    private static final int LONGEST_COMPOUND = 255;

    private static final int BYTES_OF_CHINESE = 8 << 20;

    /** Lucene keeps that dictionary for the whole process. */
    private static volatile boolean usesChinese;

    private DictionarySteps() {}

    static long loadedBytes() {
        return usesChinese ? BYTES_OF_CHINESE : 0;
    }

    static Analyzer chinese(JsonOptions options) {
        usesChinese = true;
        return new SmartChineseAnalyzer(chineseStopWords(options));
    }

    static Supplier<Tokenizer> tokenizer(JsonOptions options) {
        if (options.requireText("type").equals("path_hierarchy")) return paths(options);
        usesChinese = true;
        return HMMChineseTokenizer::new;
    }

    static Filter filter(JsonOptions options) {
        if (options.requireText("type").equals("dictionary_decompounder")) return decompounder(options);
        var words = new CharArraySet(chineseStopWords(options), options.flag("ignore_case", false));
        options.onlyDefault("remove_trailing", "true");
        return TokenFilters.dropping(term -> words.contains(term.buffer(), 0, term.length()));
    }

    private static Supplier<Tokenizer> paths(JsonOptions options) {
        char delimiter = character(options, "delimiter", PathHierarchyTokenizer.DEFAULT_DELIMITER);
        char replacement = character(options, "replacement", delimiter);
        int buffer = options.integer("buffer_size", 1_024, 1, 32_768);
        int skip = options.integer("skip", 0, 0, Integer.MAX_VALUE);
        return options.flag("reverse", false)
                ? () -> new ReversePathHierarchyTokenizer(buffer, delimiter, replacement, skip)
                : () -> new PathHierarchyTokenizer(buffer, delimiter, replacement, skip);
    }

    private static char character(JsonOptions options, String name, char fallback) {
        String given = options.text(name, String.valueOf(fallback));
        if (given.length() != 1) throw options.invalid(name, "must be one character");
        return given.charAt(0);
    }

    private static Filter decompounder(JsonOptions options) {
        if (options.get("word_list_path") != null)
            throw options.error("does not support [word_list_path]; list the words in [word_list]");
        options.require("word_list");
        var words = new CharArraySet(options.words("word_list"), options.flag("word_list_case", false));
        AnalysisMeter.onCompiled((long) BYTES_FOR_A_WORD * words.size());
        int leastWord = options.integer("min_word_size", 5, 0, Integer.MAX_VALUE);
        int leastPart = options.integer("min_subword_size", 2, 1, MAX_PART_LENGTH);
        int mostPart = options.integer("max_subword_size", Math.max(15, leastPart), leastPart, MAX_PART_LENGTH);
        boolean onlyLongest = options.flag("only_longest_match", false);
        return TokenFilters.other(in ->
                        new DictionaryCompoundWordTokenFilter(in, words, leastWord, leastPart, mostPart, onlyLongest) {
                            @Override
                            protected void decompose() {
                                if (termAtt.length() <= LONGEST_COMPOUND) super.decompose();
                            }
                        })
                .with(Trait.MULTIPLIES)
                .with(Trait.DECOMPOUNDS);
    }

    /** As in OpenSearch, only the language's own steps know the name of its list. */
    private static CharArraySet chineseStopWords(JsonOptions options) {
        CharArraySet list = SmartChineseAnalyzer.getDefaultStopSet();
        if (options.get("stopwords") == null) return list;
        var words = new CharArraySet(16, false);
        for (String word : options.words("stopwords")) {
            if (word.equals("_smartcn_")) words.addAll(list);
            else BuiltInAnalyzers.addStopWord(word, words, options);
        }
        AnalysisMeter.onCompiled((long) BYTES_FOR_A_WORD * words.size());
        return words;
    }
}
