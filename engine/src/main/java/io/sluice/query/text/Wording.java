package io.sluice.query.text;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/**
 * One way to put a part of a text: a row of positions.
 *
 * @param positions the forms of the word at each, of which any will do. A dropped word has none.
 */
record Wording(List<List<String>> positions) {
    int words() {
        return (int) positions.stream().filter(forms -> !forms.isEmpty()).count();
    }

    /** All the forms at all their positions. */
    static int termsIn(List<Wording> wordings) {
        return wordings.stream()
                .flatMap(wording -> wording.positions.stream())
                .mapToInt(List::size)
                .sum();
    }

    /** The most positions that one wording of each stretch can take. */
    static int lengthOf(List<List<Wording>> stretches) {
        return stretches.stream()
                .mapToInt(stretch -> stretch.stream()
                        .mapToInt(wording -> wording.positions.size())
                        .max()
                        .orElse(0))
                .sum();
    }

    /** The most positions without a word that they can have. */
    static int gapsIn(List<List<Wording>> stretches) {
        return stretches.stream()
                .mapToInt(stretch -> stretch.stream()
                        .mapToInt(wording -> wording.positions.size() - wording.words())
                        .max()
                        .orElse(0))
                .sum();
    }

    boolean isGap() {
        return words() == 0;
    }

    boolean hasItsEnds() {
        return start() == 0 && end() == positions.size();
    }

    /** Of its first word, or its length if it has none. */
    int start() {
        int start = 0;
        while (start < positions.size() && positions.get(start).isEmpty()) start++;
        return start;
    }

    /** The position after its last word. */
    int end() {
        return positions.size() - new Wording(positions.reversed()).start();
    }

    Wording part(int from, int to) {
        return new Wording(positions.subList(from, to));
    }

    List<String> distinctForms() {
        return positions.stream().flatMap(List::stream).distinct().toList();
    }

    boolean repeatsAWord() {
        return distinctForms().size() < positions.stream().mapToInt(List::size).sum();
    }

    double combinations() {
        return positions.stream()
                .mapToDouble(forms -> Math.max(1, forms.size()))
                .reduce(1, (one, other) -> one * other);
    }

    /** One for each of the {@link #combinations} of its forms. */
    List<Wording> spelledOut() {
        return eachChoice(positions.stream()
                .map(forms -> forms.isEmpty()
                        ? List.of(new Wording(List.of(forms)))
                        : forms.stream()
                                .map(form -> new Wording(List.of(List.of(form))))
                                .toList())
                .toList());
    }

    /** Every way to take one wording from each list, joined in their order. */
    static List<Wording> eachChoice(List<List<Wording>> parts) {
        List<Wording> all = new ArrayList<>();
        int count = parts.stream().mapToInt(List::size).reduce(1, Math::multiplyExact);
        for (int choice = 0; choice < count; choice++) {
            List<List<String>> joined = new ArrayList<>();
            int rest = choice;
            for (List<Wording> part : parts) {
                joined.addAll(part.get(rest % part.size()).positions());
                rest /= part.size();
            }
            all.add(new Wording(joined));
        }
        return all;
    }

    /** From its first word on. */
    TokenStream tokens() {
        return new TokenStream() {
            private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
            private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
            private final Iterator<List<String>> rest = positions.listIterator(start());
            private Iterator<String> forms = List.<String>of().iterator();

            @Override
            public boolean incrementToken() {
                int moved = 0;
                for (; !forms.hasNext() && rest.hasNext(); moved++)
                    forms = rest.next().iterator();
                if (!forms.hasNext()) return false;
                clearAttributes();
                term.append(forms.next());
                increment.setPositionIncrement(moved);
                return true;
            }
        };
    }
}
