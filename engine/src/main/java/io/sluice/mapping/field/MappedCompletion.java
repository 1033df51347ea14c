package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalysisMeter;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.ConcatenateGraphFilter;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.SmallFloat;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/**
 * Weighted texts that a prefix completes to. Each is one ordinary term: a byte for its weight's <i>grade</i>, the heaviest first, then
 * the analyzed text, a zero, the weight and the text as it was written. So the best completions of a prefix are the first terms that have it.
 */
public final class MappedCompletion extends MappedOpaque {
    public static final int GRADES = 256;
    /** As in OpenSearch, which leaves out further ones in silence. */
    public static final int MAX_FORMS = ConcatenateGraphFilter.DEFAULT_MAX_GRAPH_EXPANSIONS;

    /** Every input gets so many. Release 0.4.0 made no more, so further ones must never stop a replay. */
    public static final int FIRST_FORMS = 256;

    /** For the further forms of one document. It holds all those of an input of the default length. */
    public static final int ROOM_FOR_FURTHER_FORMS = 4 << 20;

    private static final int BYTES_FOR_A_FORM = 100;
    private static final int MAX_INPUT_LENGTH = 1_000;

    private final Analyzer analyzer;
    private final Analyzer searchAnalyzer;
    private final boolean keepsSeparators;
    private final boolean keepsGaps;
    private final int maxLength;

    /** A term taken apart. */
    public record Completion(BytesRef form, int weight, String text) {
        public static Completion of(BytesRef term) {
            int zero = zeroIn(term);
            int text = zero + 1 + Integer.BYTES;
            return new Completion(
                    formOf(term),
                    weightOf(term),
                    new BytesRef(term.bytes, text, term.offset + term.length - text).utf8ToString());
        }

        /** A copy. */
        public static BytesRef formOf(BytesRef term) {
            return new BytesRef(Arrays.copyOfRange(term.bytes, term.offset + 1, zeroIn(term)));
        }

        /** What the terms of all texts with this form and weight begin with. */
        public static BytesRef beginningOf(BytesRef form, int weight) {
            return new Completion(form, weight, "").term();
        }

        public static int weightOf(BytesRef term) {
            return ByteBuffer.wrap(term.bytes).getInt(zeroIn(term) + 1);
        }

        private static int zeroIn(BytesRef term) {
            int at = term.offset + 1;
            while (term.bytes[at] != 0) at++;
            return at;
        }

        private BytesRef term() {
            var term = new BytesRefBuilder();
            term.append((byte) gradeOf(weight));
            term.append(form);
            term.append(new BytesRef(
                    ByteBuffer.allocate(1 + Integer.BYTES).putInt(1, weight).array()));
            term.append(new BytesRef(text));
            if (term.length() > IndexWriter.MAX_TERM_LENGTH || zeroIn(term.get()) <= form.length)
                throw new IllegalArgumentException("the analyzed input is too long, or has a reserved character");
            return term.get();
        }
    }

    MappedCompletion(FieldSpec spec) {
        super(spec, "can be searched only by a whole input, or with a [completion] suggester");
        JsonOptions options = spec.options();
        String name = options.text("analyzer", "simple");
        analyzer = spec.rules().analyzers().requireFixed(name, SluiceException::mapping);
        searchAnalyzer = spec.rules()
                .analyzers()
                .requireAnalyzer(options.text("search_analyzer", name), SluiceException::mapping);
        keepsSeparators = options.flag("preserve_separators", true);
        keepsGaps = options.flag("preserve_position_increments", true);
        maxLength = options.integer("max_input_length", 50, 1, MAX_INPUT_LENGTH);
        if (!indexed || !subfields().isEmpty() || !copyTo().isEmpty())
            throw options.error("does not support [index], [fields] or [copy_to]");
        // OpenSearch shows these even when they are the defaults.
        definition()
                .put("analyzer", name)
                .put("preserve_separators", keepsSeparators)
                .put("preserve_position_increments", keepsGaps)
                .put("max_input_length", maxLength);
    }

    private static int gradeOf(int weight) {
        return GRADES - 1 - Byte.toUnsignedInt(SmallFloat.intToByte4(weight));
    }

    public static int heaviestOf(int grade) {
        return grade == 0 ? Integer.MAX_VALUE : SmallFloat.byte4ToInt((byte) (GRADES - grade)) - 1;
    }

    @Override
    public boolean takesObjects() {
        return true;
    }

    /** The analyzer may leave no word of an input, as the default one does with a number. */
    @Override
    public boolean mayHoldUnindexedValues() {
        return true;
    }

    /** The value is an input as it is analyzed, with U+001F between its words. */
    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        // A zero would end the form within a term.
        return value.indexOf(0) < 0 ? new CompletionQuery(name(), new BytesRef(value)) : MatchNoDocsQuery.INSTANCE;
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        var any = new BooleanQuery.Builder();
        for (String value : values) any.add(termQuery(value, nowMillis), BooleanClause.Occur.SHOULD);
        return new ConstantScoreQuery(any.build());
    }

    /**
     * At most so many analyzed forms of a query's text, for {@link #termQuery}. Synonyms give it several.
     *
     * @param given the query's analyzer, or null for the field's
     */
    public List<String> formsOfText(String text, @Nullable Analyzer given, int most, AnalysisMeter meter) {
        Analyzer used = Objects.requireNonNullElse(given, searchAnalyzer);
        return meter.run(() -> forms(used, shortened(text, MAX_INPUT_LENGTH + 1), most, meter)).stream()
                .map(BytesRef::utf8ToString)
                .toList();
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        for (Input input : inputs(token, text)) {
            for (BytesRef form : forms(analyzer, input.text, FIRST_FORMS, AnalysisMeter.current()))
                out.add(fieldOf(input, form));
        }
    }

    /**
     * Adds the forms past each input's {@link #FIRST_FORMS} while there is room, and returns how many bytes of that are left.
     *
     * @param cut is given each input of which a form is left out
     */
    public int indexFurtherForms(
            JsonToken token, String text, int roomBytes, List<IndexableField> out, Consumer<String> cut) {
        var room = new AtomicInteger(roomBytes);
        for (Input input : inputs(token, text)) {
            int besideForm = BYTES_FOR_A_FORM + new BytesRef(input.text).length;
            var seen = new AtomicInteger();
            visitForms(analyzer, input.text, MAX_FORMS + 1, AnalysisMeter.current(), form -> {
                if (seen.incrementAndGet() <= FIRST_FORMS) return true;
                if (seen.get() > MAX_FORMS || room.get() <= 0) {
                    cut.accept(input.text);
                    return false;
                }
                try {
                    out.add(fieldOf(input, form));
                } catch (IllegalArgumentException noTermHoldsIt) {
                    cut.accept(input.text);
                }
                room.addAndGet(-besideForm - form.length);
                return true;
            });
        }
        return room.get();
    }

    private record Input(String text, int weight) {}

    private List<Input> inputs(JsonToken token, String text) {
        if (token != JsonToken.START_OBJECT) return List.of(input(text, 1));
        var options = new JsonOptions(
                Json.parse(text.getBytes(StandardCharsets.UTF_8)), toString(), SluiceException::mapping);
        int weight = options.integer("weight", 1, 0, Integer.MAX_VALUE);
        List<String> inputs = options.texts("input");
        options.finish();
        return inputs.stream().map(given -> input(given, weight)).toList();
    }

    private Input input(String given, int weight) {
        String text = shortened(given, maxLength);
        if (text.chars().anyMatch(c -> c == 0 || c == 0x1E || c == ConcatenateGraphFilter.SEP_LABEL))
            throw new IllegalArgumentException("the input has a reserved control character");
        return new Input(text, weight);
    }

    private IndexableField fieldOf(Input input, BytesRef form) {
        return new StringField(name(), new Completion(form, input.weight, input.text).term(), Field.Store.NO);
    }

    private static String shortened(String text, int length) {
        if (text.length() <= length) return text;
        return text.substring(0, Character.isHighSurrogate(text.charAt(length - 1)) ? length + 1 : length);
    }

    /** What the analyzed texts that complete it begin with. Synonyms give it several. */
    public List<BytesRef> formsOfPrefix(String prefix, AnalysisMeter meter) {
        if (prefix.length() > MAX_INPUT_LENGTH) return List.of();
        List<BytesRef> forms = meter.run(() -> forms(searchAnalyzer, prefix, MAX_FORMS + 1, meter));
        if (forms.size() > MAX_FORMS)
            throw SluiceException.illegalArgument("the analyzer of " + this + " makes over " + MAX_FORMS
                    + " forms of the prefix. Shorten it, or give the field a plainer [search_analyzer]");
        return forms;
    }

    private List<BytesRef> forms(Analyzer used, String text, int most, AnalysisMeter meter) {
        List<BytesRef> forms = new ArrayList<>(1);
        visitForms(used, text, most, meter, form -> forms.add(BytesRef.deepCopyOf(form)));
        return forms;
    }

    /** Null unless the tokens simply follow each other. Joining those takes a tenth as long as building their automaton. */
    private @Nullable BytesRef onlyForm(Analyzer used, String text, AnalysisMeter meter) {
        try (TokenStream tokens = used.tokenStream(name(), meter.timed(new StringReader(text)))) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
            PositionLengthAttribute span = tokens.addAttribute(PositionLengthAttribute.class);
            BytesRefBuilder form = new BytesRefBuilder();
            tokens.reset();
            while (tokens.incrementToken()) {
                BytesRef word = term.getBytesRef();
                if (increment.getPositionIncrement() != 1
                        || span.getPositionLength() != 1
                        || form.length() + word.length > MAX_INPUT_LENGTH
                        || !isPlain(word)) return null;
                if (keepsSeparators && form.length() > 0) form.append((byte) ConcatenateGraphFilter.SEP_LABEL);
                form.append(word);
            }
            tokens.end();
            return form.length() > 0 && increment.getPositionIncrement() == 0 ? form.get() : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An automaton gives control characters a meaning. */
    private static boolean isPlain(BytesRef word) {
        for (int i = 0; i < word.length; i++) {
            if (Byte.toUnsignedInt(word.bytes[word.offset + i]) < ' ') return false;
        }
        return word.length > 0;
    }

    /** The visitor says whether to go on. It must copy a form to keep it. */
    private void visitForms(Analyzer used, String text, int most, AnalysisMeter meter, Predicate<BytesRef> visitor) {
        meter.addText(used, text.length());
        BytesRef only = onlyForm(used, text, meter);
        if (only != null) {
            meter.addBytes(AnalysisMeter.bytesOfKeptToken(only.length));
            var _ = visitor.test(only);
            return;
        }
        try (TokenStream paths = new ConcatenateGraphFilter(
                used.tokenStream(name(), meter.timed(new StringReader(text))), keepsSeparators, keepsGaps, most)) {
            TermToBytesRefAttribute path = paths.getAttribute(TermToBytesRefAttribute.class);
            paths.reset();
            while (paths.incrementToken()) {
                meter.addBytes(AnalysisMeter.bytesOfKeptToken(path.getBytesRef().length));
                if (path.getBytesRef().length > 0 && !visitor.test(path.getBytesRef())) break;
            }
            paths.end();
        } catch (TooComplexToDeterminizeException e) {
            throw SluiceException.illegalArgument("a text for " + this + " has too many forms");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
