package io.sluice.search.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.apache.lucene.util.automaton.UTF32ToUTF8;
import org.jspecify.annotations.Nullable;

/** The beginnings that are within a few edits of what was typed. One thread uses it. */
final class FuzzyPrefix {
    private static final int MAX_BYTES = 256;

    /** A completion's {@code fuzzy}. Unless it is {@code byCharacter}, lengths and edits are of bytes, as in OpenSearch. */
    record Rules(int edits, boolean transpositions, int minLength, int exactLength, boolean byCharacter) {
        static @Nullable Rules parse(@Nullable JsonNode fuzzy) {
            if (fuzzy == null || (fuzzy.isBoolean() && !fuzzy.asBoolean())) return null;
            JsonOptions options = Options.of("fuzzy", fuzzy.isBoolean() ? Json.object() : fuzzy);
            boolean auto = options.text("fuzziness", "auto").equalsIgnoreCase("auto");
            var rules = new Rules(
                    auto ? 1 : options.integer("fuzziness", 1, 0, LevenshteinAutomata.MAXIMUM_SUPPORTED_DISTANCE),
                    options.flag("transpositions", true),
                    options.integer("min_length", 3, 0, Integer.MAX_VALUE),
                    options.integer("prefix_length", 1, 0, Integer.MAX_VALUE),
                    options.flag("unicode_aware", false));
            // A prefix that needs more than Lucene's default is refused, whatever this allows.
            options.integer("max_determinized_states", 1, 1, Integer.MAX_VALUE);
            options.finish();
            return rules;
        }

        private Automaton near(BytesRef form) {
            int[] units = byCharacter
                    ? form.utf8ToString().codePoints().toArray()
                    : IntStream.range(0, form.length)
                            .map(i -> Byte.toUnsignedInt(form.bytes[form.offset + i]))
                            .toArray();
            if (units.length <= exactLength || units.length < minLength) return Automata.makeBinary(form);
            Automaton near = new LevenshteinAutomata(
                            Arrays.copyOfRange(units, exactLength, units.length),
                            byCharacter ? Character.MAX_CODE_POINT : 0xFF,
                            transpositions)
                    .toAutomaton(edits, new String(units, 0, exactLength));
            return byCharacter ? new UTF32ToUTF8().convert(near) : near;
        }
    }

    /** Deterministic, and of bytes. */
    final Automaton beginnings;

    final int mostBoost;
    private final List<BytesRef> forms;
    private @Nullable CompiledAutomaton terms;

    /** The forms are those of the analyzed prefix, and at least one. */
    FuzzyPrefix(List<BytesRef> forms, Rules rules) {
        if (forms.stream().mapToInt(form -> form.length).sum() > MAX_BYTES)
            throw SluiceException.illegalArgument(
                    "a [fuzzy] prefix may have at most " + MAX_BYTES + " bytes, with its synonyms");
        this.forms = rules.byCharacter()
                ? forms.stream().map(FuzzyPrefix::leadingAscii).toList()
                : forms;
        this.mostBoost = forms.stream().mapToInt(form -> form.length).max().orElseThrow();
        List<Automaton> each = forms.stream().map(rules::near).toList();
        this.beginnings = determinized(each.size() == 1 ? each.getFirst() : Operations.union(each));
    }

    /** The terms that have such a beginning after their grade. It takes several times longer to make, and only the file needs it. */
    CompiledAutomaton terms(LongConsumer claim) {
        if (terms != null) return terms;
        Automaton whole =
                Operations.concatenate(List.of(Automata.makeCharRange(0, 0xFF), beginnings, Automata.makeAnyBinary()));
        terms = new CompiledAutomaton(determinized(whole), false, false, true);
        claim.accept(terms.ramBytesUsed());
        return terms;
    }

    private static Automaton determinized(Automaton automaton) {
        try {
            return Operations.determinize(automaton, 10 * Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
        } catch (TooComplexToDeterminizeException e) {
            throw SluiceException.illegalArgument("the [fuzzy] prefix is too long for its [fuzziness]");
        }
    }

    /** Lucene then compares bytes with characters, so its boost ends at the first that is not ASCII. */
    private static BytesRef leadingAscii(BytesRef form) {
        int length = 0;
        while (length < form.length && form.bytes[form.offset + length] >= 0) length++;
        return new BytesRef(form.bytes, form.offset, length);
    }

    /** Of a term's grade and the shortest beginning by which it matches. */
    static int matchedLength(CompiledAutomaton terms, BytesRef term) {
        int length = 0;
        for (int state = 0; !terms.runAutomaton.isAccept(state); length++)
            state = terms.runAutomaton.step(state, Byte.toUnsignedInt(term.bytes[term.offset + length]));
        return length;
    }

    /** How many of a beginning's first bytes were typed rightly. */
    int boostOf(BytesRef beginning) {
        int boost = 0;
        for (BytesRef form : forms) {
            int same = Arrays.mismatch(
                    form.bytes,
                    form.offset,
                    form.offset + form.length,
                    beginning.bytes,
                    beginning.offset,
                    beginning.offset + beginning.length);
            boost = Math.max(boost, same < 0 ? form.length : same);
        }
        return boost;
    }
}
