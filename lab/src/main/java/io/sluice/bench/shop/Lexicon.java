package io.sluice.bench.shop;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Numbers the words of a catalog, each of which is one token of the standard analyzer. After the listed ones come millions of
 * model codes, such as {@code xk20417}, which keep a dictionary growing with its catalog as a real one does.
 */
public final class Lexicon {
    private static final Pattern CODE = Pattern.compile("[a-z]{2}[12]\\d{4}");
    private static final int LETTERS = 26;
    private static final int DIGITS = 20_000;
    private static final int CODES = LETTERS * LETTERS * DIGITS;
    private static final int FIRST_DIGITS = 10_000;

    private final List<String> words;
    private final Map<String, Integer> numbers = new HashMap<>();
    private final Map<Character, List<Integer>> byInitial = new HashMap<>();

    /** None of the words may look like a code. */
    Lexicon(List<String> words) {
        this.words = List.copyOf(words);
        for (String word : words) {
            byInitial.computeIfAbsent(word.charAt(0), _ -> new ArrayList<>()).add(numbers.size());
            numbers.put(word, numbers.size());
        }
    }

    static boolean looksLikeCode(String word) {
        return CODE.matcher(word).matches();
    }

    public IntStream startingWith(char initial, boolean withCodes) {
        IntStream listed = byInitial.getOrDefault(initial, List.of()).stream().mapToInt(Integer::intValue);
        if (!withCodes || initial < 'a' || initial > 'z') return listed;
        int first = words.size() + (initial - 'a') * LETTERS * DIGITS;
        return IntStream.concat(listed, IntStream.range(first, first + LETTERS * DIGITS));
    }

    /** Negative if it is no word. */
    public int numberOf(String word) {
        if (!looksLikeCode(word)) return numbers.getOrDefault(word, -1);
        int letters = (word.charAt(0) - 'a') * LETTERS + word.charAt(1) - 'a';
        return words.size() + letters * DIGITS + Integer.parseInt(word.substring(2)) - FIRST_DIGITS;
    }

    int anyCode(RandomGenerator random) {
        return words.size() + random.nextInt(CODES);
    }

    public String spell(int word) {
        if (word < words.size()) return words.get(word);
        int code = word - words.size();
        int letters = code / DIGITS;
        return "" + (char) ('a' + letters / LETTERS) + (char) ('a' + letters % LETTERS)
                + (FIRST_DIGITS + code % DIGITS);
    }

    String sentence(int[] text) {
        StringBuilder out = new StringBuilder();
        for (int word : text) (out.isEmpty() ? out : out.append(' ')).append(spell(word));
        if (!out.isEmpty() && out.charAt(0) >= 'a' && out.charAt(0) <= 'z')
            out.setCharAt(0, Character.toUpperCase(out.charAt(0)));
        return out.toString();
    }
}
