package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * A normalizer that never sees two letters together. If {@code ph} becomes {@code f}, the term of "Phone" has no place for the wildcard
 * of {@code p?one}. This one makes "phone" of it. Any thread may call it.
 */
public final class LettersApart extends Analyzer {
    private static final int MOST_KNOWN = 512;

    private static final Pattern LETTERS = Pattern.compile("[\\p{L}\\p{M}]++");
    private static final Pattern WITHIN_A_PIECE = Pattern.compile("\\p{L}?\\P{L}*+");

    /** A regular expression that only lists letters, such as {@code p[hf]|v}. */
    private static final Pattern SPELLINGS = Pattern.compile("(?:\\(\\?(?::|[iuU]++\\))|[\\p{L}\\p{M}|()\\[\\]])++");

    /** A regular expression that is one class or character. */
    private static final Pattern ONE_CHARACTER =
            Pattern.compile("\\[(?:[^\\\\\\[\\]]|\\\\.)++]|\\\\[pP]\\{\\w++}|\\\\[dDsSwW\\W]|[^$^|]");

    private record Piece(String text, boolean moreBefore, boolean moreAfter) {}

    private final PatternText pieces;

    /** Most pieces are one of a few letters, and each would set up all the normalizer's steps. */
    private final Map<Piece, String> known = new ConcurrentHashMap<>();

    private LettersApart(Analyzer normalizer, String field) {
        this.pieces = new PatternText(normalizer, field);
    }

    /** Null if it joins no letters, or if this would keep text that it removes, by which no pattern may find a value. */
    public static @Nullable Analyzer of(Analyzer normalizer, String field) {
        return Trait.JOINS_LETTERS.isOf(normalizer) && !Trait.REMOVES_TEXT.isOf(normalizer)
                ? new LettersApart(normalizer, field)
                : null;
    }

    /** Of a step that has this among its {@code mappings}. */
    static Set<Trait> traitsOfMapping(String from, String to) {
        if (WITHIN_A_PIECE.matcher(from).matches()) return Set.of();
        return Set.of(respells(LETTERS, from, to) ? Trait.JOINS_LETTERS : Trait.REMOVES_TEXT);
    }

    /** Of a {@code pattern_replace}. Any pattern but the plainest is taken to remove text. */
    static Set<Trait> traitsOfPattern(String pattern, String replacement, boolean all) {
        if (!all) return Set.of(Trait.REMOVES_TEXT);
        if (respells(SPELLINGS, pattern, replacement)) return Set.of(Trait.JOINS_LETTERS);
        boolean isRun = pattern.endsWith("+") && (replacement.isEmpty() || pattern.equals("\\s+"));
        String each = isRun ? pattern.substring(0, pattern.length() - 1) : pattern;
        return ONE_CHARACTER.matcher(each).matches() ? Set.of() : Set.of(Trait.REMOVES_TEXT);
    }

    private static boolean respells(Pattern form, String from, String to) {
        return form.matcher(from).matches() && LETTERS.matcher(to).matches();
    }

    private String inPieces(String text) {
        var normalized = new StringBuilder(text.length());
        int start = 0;
        boolean hasLetter = false;
        for (int at = 0; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
            if (!Character.isLetter(text.codePointAt(at))) continue;
            if (hasLetter) {
                normalized.append(formOf(new Piece(text.substring(start, at), start > 0, true)));
                start = at;
            }
            hasLetter = true;
        }
        normalized.append(formOf(new Piece(text.substring(start), start > 0, false)));
        return normalized.toString();
    }

    private String formOf(Piece piece) {
        String form = known.get(piece);
        if (form != null) return form;
        form = pieces.firstFormOf(piece.text(), piece.moreBefore(), piece.moreAfter());
        if (piece.text().length() <= 2 && known.size() < MOST_KNOWN) known.put(piece, form);
        return form;
    }

    @Override
    protected TokenStream normalize(String field, TokenStream source) {
        return new TokenFilter(source) {
            private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

            @Override
            public boolean incrementToken() throws IOException {
                if (!input.incrementToken()) return false;
                String normalized = inPieces(term.toString());
                term.setEmpty().append(normalized);
                return true;
            }
        };
    }

    @Override
    protected TokenStreamComponents createComponents(String field) {
        var whole = new KeywordTokenizer();
        return new TokenStreamComponents(whole, normalize(field, whole));
    }
}
