package io.sluice.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.script.library.Library;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Damages valid scripts. Each must give a result or a 400: no other exception, and no class that the JVM refuses. */
final class FuzzTest {
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|\\w+|[-+*/=<>!&|?:.]+|\\S");

    @Test
    void damagedScriptsGiveAResultOrA400() throws IOException {
        List<List<String>> scripts = LanguageTest.cases().stream()
                .map(each ->
                        TOKEN.matcher(each[0]).results().map(MatchResult::group).toList())
                .toList();
        List<String> words = scripts.stream().flatMap(List::stream).toList();
        Random random = new Random(Long.getLong("fuzz.seed", 1));
        int rounds = Integer.getInteger("fuzz.rounds", 6000);
        int compiled = 0;
        for (int round = 0; round < rounds; round++) {
            List<String> tokens = new ArrayList<>(scripts.get(random.nextInt(scripts.size())));
            for (int changes = 1 + random.nextInt(2); changes > 0 && !tokens.isEmpty(); changes--)
                damage(tokens, words, random);
            String source = String.join(" ", tokens);
            try {
                // Scripts that loop for ever are stopped early, to keep the test quick.
                int[] checks = {0};
                Evaluation.of(source, _ -> {
                    if (++checks[0] > 20) throw SluiceException.illegalArgument("long enough");
                });
                compiled++;
            } catch (SluiceException e) {
                assertThat(e.status()).isEqualTo(400);
                if (e.type().equals("script_exception"))
                    assertThat(ScriptErrors.describe(e)).as(source).isNotNull();
            } catch (RuntimeException | LinkageError e) {
                throw new AssertionError(source, e);
            }
        }
        assertThat(compiled).isGreaterThan(rounds / 20);
    }

    private static void damage(List<String> tokens, List<String> words, Random random) {
        int at = random.nextInt(tokens.size());
        String old = tokens.get(at);
        switch (random.nextInt(8)) {
            case 0 -> tokens.remove(at);
            case 1 -> tokens.add(at, words.get(random.nextInt(words.size())));
            case 2 -> tokens.add(at, Character.toString(random.nextInt(random.nextBoolean() ? 128 : 0x20000)));
            case 3 -> tokens.addAll(at, List.copyOf(tokens.subList(random.nextInt(at + 1), at)));
            // One of the same kind mostly parses, and so reaches the compiler.
            default -> {
                List<String> alike =
                        words.stream().filter(word -> kind(word) == kind(old)).toList();
                if (!alike.isEmpty()) tokens.set(at, alike.get(random.nextInt(alike.size())));
            }
        }
    }

    private static int kind(String token) {
        char first = token.charAt(0);
        if (Library.type(token) != null) return -1;
        if (Character.isDigit(first)
                || first == '\''
                || List.of("null", "true", "params").contains(token)) return -2;
        if (Character.isLetter(first)) return -3;
        return "+-*/<>=&|^%".indexOf(first) >= 0 ? -4 : first;
    }
}
