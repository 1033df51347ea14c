package io.sluice.search.highlight;

import io.sluice.search.request.Highlight;
import java.text.BreakIterator;
import java.text.StringCharacterIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageScorer;
import org.apache.lucene.util.BytesRef;

/**
 * Chooses what to show of one field's text. A fragment is the sentence of a match, and as many of the next as fit the size. A longer
 * sentence is cut between words. Used once.
 */
final class Fragments {
    /** Lucene's highlighter takes this for the end of a value. */
    static final char BETWEEN_VALUES = '\0';

    private static final PassageScorer SCORER = new PassageScorer();
    private static final Pattern TAG = Pattern.compile("<[/!?]?[a-zA-Z-][^<>]*+>");

    private final String text;
    private final Highlight options;
    private final boolean whole;
    private final boolean html;
    private final Runnable check;
    private final Sentences sentences;
    private final BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
    private final List<Passage> fragments = new ArrayList<>();

    /** Those that {@link #sentences} has passed. It only goes forwards, since a step back can read the whole text again. */
    private final BitSet sentenceBounds = new BitSet();

    /** Where the sentences of the last fragment end. */
    private int sentencesEnd;

    /** With {@code whole}, values are not cut. With {@code html}, the text's own tags are no part of any word. */
    Fragments(String text, Highlight options, boolean whole, boolean html, Runnable check) {
        this.text = text;
        this.sentences = new Sentences(text);
        this.options = options;
        this.whole = whole;
        this.html = html;
        this.check = check;
    }

    /** Each passage is a value with its matches. */
    List<String> of(Passage[] values) {
        for (Passage value : values) cut(value);
        if (fragments.isEmpty()) return opening();
        if (options.bestFirst() || (options.fragments() > 0 && fragments.size() > options.fragments())) {
            for (Passage fragment : fragments) fragment.setScore(scoreOf(fragment));
        }
        Stream<Passage> best = fragments.stream()
                .sorted(Comparator.comparingDouble(Passage::getScore).reversed())
                .limit(options.fragments() == 0 ? Long.MAX_VALUE : options.fragments());
        return (options.bestFirst() ? best : best.sorted(Comparator.comparingInt(Passage::getStartOffset)))
                .map(this::marked)
                .toList();
    }

    /** As {@link PassageScorer#score}, which allocates 32 KB each time. */
    private float scoreOf(Passage fragment) {
        Map<BytesRef, int[]> hereAndInText = new LinkedHashMap<>();
        for (int i = 0; i < fragment.getNumMatches(); i++) {
            int inText = fragment.getMatchTermFreqsInDoc()[i];
            hereAndInText.computeIfAbsent(fragment.getMatchTerms()[i], _ -> new int[] {0, inText})[0]++;
        }
        double score = 0;
        for (int[] counts : hereAndInText.values())
            score += SCORER.tf(counts[0], fragment.getLength()) * SCORER.weight(text.length(), counts[1]);
        return (float) (score * SCORER.norm(fragment.getStartOffset()));
    }

    private List<String> opening() {
        if (options.noMatchSize() == 0) return List.of();
        String first = Arrays.stream(text.split(String.valueOf(BETWEEN_VALUES), -1))
                .filter(value -> !value.isEmpty())
                .findFirst()
                .orElse("");
        words.setText(first);
        int end = first.length() <= options.noMatchSize() ? first.length() : words.following(options.noMatchSize());
        return first.isBlank()
                ? List.of()
                : List.of(encoded(first.substring(0, end)).trim());
    }

    private void cut(Passage value) {
        int from = value.getStartOffset();
        int to = Math.min(value.getEndOffset(), text.length());
        sentences.within(from, to);
        words.setText(new StringCharacterIterator(text, from, to, from));
        sentenceBounds.set(from);
        Passage fragment = null;
        for (int i = 0; i < value.getNumMatches(); i++) {
            // What a character filter adds has no length in the text, and lies at the last character that it replaced.
            int start = Math.min(value.getMatchStarts()[i], to - 1);
            if (start < from) continue;
            int end = Math.clamp(value.getMatchEnds()[i], start + 1, to);
            if (start > from && Character.isLowSurrogate(text.charAt(start))) start--;
            if (end < to && Character.isLowSurrogate(text.charAt(end))) end++;
            if (fragment == null || start >= fragment.getEndOffset()) {
                check.run();
                fragment = whole ? span(from, to) : around(start, to);
                fragments.add(fragment);
            }
            fragment.setEndOffset(Math.max(fragment.getEndOffset(), end));
            fragment.addMatch(start, end, value.getMatchTerms()[i], value.getMatchTermFreqsInDoc()[i]);
        }
    }

    private Passage around(int match, int valueEnd) {
        int size = options.fragmentSize();
        int start = fragments.isEmpty() ? 0 : fragments.getLast().getEndOffset();
        if (match >= sentencesEnd) {
            sentencesEnd = endOfSentenceAt(match);
            start = Math.max(start, sentenceBounds.previousSetBit(match));
            while (sentencesEnd < valueEnd && endOfSentenceAt(sentencesEnd) - start <= size)
                sentencesEnd = endOfSentenceAt(sentencesEnd);
        }
        if (size == 0 || sentencesEnd - start <= size) return span(start, sentencesEnd);
        if (match + 1 - size > start) start = Math.max(start, words.preceding(match + 1 - size));
        int end = Math.max(match + 1, start + size);
        return span(start, end < sentencesEnd ? Math.min(sentencesEnd, words.following(end)) : sentencesEnd);
    }

    private int endOfSentenceAt(int offset) {
        while (sentences.current() <= offset) {
            check.run();
            sentenceBounds.set(sentences.next());
        }
        return sentenceBounds.nextSetBit(offset + 1);
    }

    static Passage span(int start, int end) {
        Passage passage = new Passage();
        passage.setStartOffset(start);
        passage.setEndOffset(end);
        return passage;
    }

    /** Matches that overlap, as n-grams do, share one pair of tags. */
    private String marked(Passage fragment) {
        StringBuilder out = new StringBuilder();
        int done = fragment.getStartOffset();
        int next = 0;
        while (next < fragment.getNumMatches()) {
            int start = Math.max(done, fragment.getMatchStarts()[next]);
            int end = Math.max(start, fragment.getMatchEnds()[next++]);
            while (next < fragment.getNumMatches() && fragment.getMatchStarts()[next] < end)
                end = Math.max(end, fragment.getMatchEnds()[next++]);
            mark(start, end, out.append(encoded(text.substring(done, start))));
            done = end;
        }
        return out.append(encoded(text.substring(done, fragment.getEndOffset())))
                .toString()
                .trim();
    }

    /** A word's offsets can take in the tags after it or within it, and a mark around those would not nest. */
    private void mark(int start, int end, StringBuilder out) {
        int from = start;
        if (html) {
            for (Matcher tag = TAG.matcher(text).region(start, end); tag.find(); from = tag.end()) {
                markWords(from, tag.start(), out);
                out.append(encoded(tag.group()));
            }
        }
        markWords(from, end, out);
    }

    private void markWords(int start, int end, StringBuilder out) {
        if (start < end)
            out.append(options.preTag())
                    .append(encoded(text.substring(start, end)))
                    .append(options.postTag());
    }

    private String encoded(String plain) {
        return options.escapeHtml() ? SimpleHTMLEncoder.htmlEncode(plain) : plain;
    }
}
