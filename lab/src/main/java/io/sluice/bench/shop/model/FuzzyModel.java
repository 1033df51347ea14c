package io.sluice.bench.shop.model;

import io.sluice.bench.shop.Lexicon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the words that a typed one stands for. */
final class FuzzyModel {
    /** @param likeness 1 for the word itself */
    record Spelling(int word, float likeness) {}

    private FuzzyModel() {}

    static List<Spelling> exact(String typed, Lexicon lexicon) {
        int word = lexicon.numberOf(typed);
        return word < 0 ? List.of() : List.of(new Spelling(word, 1));
    }

    /** As {@code fuzziness: AUTO} with a prefix of one letter does, and in the order in which an engine prefers them. */
    static List<Spelling> near(String typed, Lexicon lexicon) {
        int edits = typed.length() < 3 ? 0 : typed.length() < 6 ? 1 : 2;
        boolean likeCode = typed.chars().filter(Character::isDigit).count() >= 3;
        List<Spelling> found = new ArrayList<>();
        for (int word : lexicon.startingWith(typed.charAt(0), likeCode).toArray()) {
            String known = lexicon.spell(word);
            if (Math.abs(known.length() - typed.length()) > edits) continue;
            int distance = distance(typed.substring(1), known.substring(1));
            if (distance <= edits)
                found.add(new Spelling(word, 1 - (float) distance / Math.min(known.length(), typed.length())));
        }
        found.sort(Comparator.comparingDouble((Spelling spelling) -> -spelling.likeness)
                .thenComparing(spelling -> lexicon.spell(spelling.word)));
        return found;
    }

    /** Swapping two neighbours is one edit. */
    private static int distance(String a, String b) {
        int[][] cost = new int[a.length() + 1][b.length() + 1];
        for (int i = 0; i <= a.length(); i++) {
            for (int j = 0; j <= b.length(); j++) {
                if (i == 0 || j == 0) {
                    cost[i][j] = i + j;
                    continue;
                }
                int replaced = cost[i - 1][j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
                cost[i][j] = Math.min(replaced, 1 + Math.min(cost[i - 1][j], cost[i][j - 1]));
                if (i > 1 && j > 1 && a.charAt(i - 1) == b.charAt(j - 2) && a.charAt(i - 2) == b.charAt(j - 1))
                    cost[i][j] = Math.min(cost[i][j], cost[i - 2][j - 2] + 1);
            }
        }
        return cost[a.length()][b.length()];
    }
}
