package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/** The two {@code pattern_replace} filters. Lucene's own take a bare {@link Pattern}, whose work cannot be limited. */
record PatternReplace(MeteredPattern pattern, Replacement replacement, boolean all) {
    /** How many times longer one character filter may make a text, beyond {@link #SLACK}. */
    static final int GROWTH = 2;

    private static final int SLACK = 256;

    private static PatternReplace read(JsonOptions options, boolean all, boolean corrected) {
        MeteredPattern pattern = PatternOptions.compile(
                options, "pattern", options.requireText("pattern"), PatternOptions.flags(options), corrected);
        try {
            return new PatternReplace(pattern, pattern.replacement(options.text("replacement", "")), all);
        } catch (IllegalArgumentException e) {
            throw options.error("has an invalid [replacement]: " + e.getMessage());
        }
    }

    static Chain.Filter tokenFilter(JsonOptions options, boolean corrected) {
        boolean all = options.flag("all", true);
        PatternReplace rule = read(options, all, corrected);
        return new Chain.Filter(Chain.Kind.NORMALIZING, rule::inTokens, rule::inTokens, null, traitsOf(options, all));
    }

    static CharFilters.Step charFilter(JsonOptions options, boolean corrected) {
        return new CharFilters.Step(read(options, true, corrected)::inText, GROWTH, traitsOf(options, true));
    }

    private static Set<Trait> traitsOf(JsonOptions options, boolean all) {
        Set<Trait> traits = EnumSet.of(Trait.METERED);
        traits.addAll(
                LettersApart.traitsOfPattern(options.requireText("pattern"), options.text("replacement", ""), all));
        return traits;
    }

    TokenStream inTokens(TokenStream tokens) {
        return new TokenFilter(tokens) {
            private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

            @Override
            public boolean incrementToken() throws IOException {
                if (!input.incrementToken()) return false;
                // No factor, so that a chain of these cannot multiply a token's length.
                String replaced = pattern.replace(term.toString(), replacement, all, term.length() + SLACK)
                        .text();
                term.setEmpty().append(replaced);
                return true;
            }
        };
    }

    Reader inText(Reader text) {
        return new BaseCharFilter(text) {
            private @Nullable Reader replaced;

            @Override
            public int read(char[] buffer, int offset, int length) throws IOException {
                if (replaced == null) replaced = new StringReader(replaceAll());
                return replaced.read(buffer, offset, length);
            }

            // What a replacement adds counts as the last character of what it replaced.
            private String replaceAll() throws IOException {
                String whole = input.readAllAsString();
                MeteredPattern.Replaced result =
                        pattern.replace(whole, replacement, all, GROWTH * whole.length() + SLACK);
                for (MeteredPattern.Edit edit : result.edits()) {
                    int grown = edit.newStart() + edit.end() - edit.start();
                    if (edit.newEnd() < grown) addOffCorrectMap(edit.newEnd(), edit.end() - edit.newEnd());
                    for (int added = grown; added < edit.newEnd(); added++)
                        addOffCorrectMap(added, edit.end() - added - 1);
                }
                return result.text();
            }

            @Override
            protected int correct(int offset) {
                return Math.max(0, super.correct(offset));
            }
        };
    }
}
