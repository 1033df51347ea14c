package io.sluice.script;

import io.sluice.error.SluiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts a formula of the language {@code expression} into Painless, so that one engine and one set of limits serve both. All its
 * values are doubles: a comparison gives 1 or 0, and a missing field 0. Used once.
 */
final class ExpressionTranslator {
    static final String LANGUAGE = "expression";

    private static final int MAX_DEPTH = 32;
    private static final Pattern TOKEN = Pattern.compile(
            "\\s*+((?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][-+]?+\\d++)?+|\\w++|'[^'\\\\]*+'|\"[^\"\\\\]*+\"|[<>=!]=|&&|\\|\\||\\S?+)");

    /** A leading zero would make it octal. */
    private static final Pattern NUMBER = Pattern.compile("(?!0\\d)\\.?\\d.*");

    private static final Pattern NAME = Pattern.compile("[a-zA-Z_]\\w*");
    /** The loosest first. */
    private static final List<Set<String>> OPERATORS = List.of(
            Set.of("||"),
            Set.of("&&"),
            Set.of("==", "!="),
            Set.of("<", "<=", ">", ">="),
            Set.of("+", "-"),
            Set.of("*", "/", "%"));

    private static final Set<String> FUNCTIONS = Set.of(
            "abs", "ceil", "floor", "exp", "ln", "log10", "sqrt", "pow", "min", "max", "sin", "cos", "tan", "asin",
            "acos", "atan", "atan2");

    private static final String NUMBER_OF_A_FIELD = """
            double number(def field) {
              if (field.empty) return 0;
              def value = field.value;
              if (value instanceof ZonedDateTime) return value.toInstant().toEpochMilli();
              if (value instanceof Boolean) return value ? 1 : 0;
              return value;
            }
            """;

    private record Code(String text, boolean isTest) {
        String as(boolean test) {
            return test ? asTest() : asNumber();
        }

        String asNumber() {
            return isTest ? "(" + text + " ? 1.0 : 0.0)" : text;
        }

        /** Lucene drops the fraction of a number that is a condition. */
        String asTest() {
            return isTest ? text : "(int) (" + text + ") != 0";
        }
    }

    private final Matcher tokens;
    private String token = "";
    private int depth;

    private ExpressionTranslator(String formula) {
        tokens = TOKEN.matcher(formula);
        advance();
    }

    static String translate(String formula, boolean asTest) {
        var translator = new ExpressionTranslator(formula);
        Code code = translator.choice();
        translator.expect("");
        return NUMBER_OF_A_FIELD + code.asNumber() + (asTest ? " != 0" : "");
    }

    private Code choice() {
        descend();
        Code code = operation(0);
        if (skip("?")) {
            String ifTrue = choice().asNumber();
            expect(":");
            code = new Code("(" + code.asTest() + " ? " + ifTrue + " : " + choice().asNumber() + ")", false);
        }
        depth--;
        return code;
    }

    private Code operation(int level) {
        if (level == OPERATORS.size()) return operand();
        Code first = operation(level + 1);
        if (!OPERATORS.get(level).contains(token)) return first;
        StringBuilder chain = new StringBuilder(first.text());
        boolean isTest = first.isTest();
        while (OPERATORS.get(level).contains(token)) {
            String operator = advance();
            boolean joinsTests = operator.equals("||") || operator.equals("&&");
            if (joinsTests != isTest) chain = new StringBuilder(new Code(chain.toString(), isTest).as(joinsTests));
            chain.append(' ')
                    .append(operator)
                    .append(' ')
                    .append(operation(level + 1).as(joinsTests));
            isTest = !"+-*/%".contains(operator);
            if (chain.length() > Script.MAX_SOURCE_BYTES)
                throw SluiceException.illegalArgument("an [expression] may come to at most " + Script.MAX_SOURCE_BYTES
                        + " bytes once it is put into Painless");
        }
        return new Code(chain.toString(), isTest);
    }

    private Code operand() {
        if (skip("(")) {
            Code inner = choice();
            expect(")");
            return new Code("(" + inner.text() + ")", inner.isTest());
        }
        if (Set.of("!", "-", "+").contains(token)) return signed(advance());
        if (NUMBER.matcher(token).matches()) return new Code(Double.toString(Double.parseDouble(advance())), false);
        if (!NAME.matcher(token).matches()) throw unexpected();
        String name = advance();
        if (name.equals("doc")) return field();
        if (FUNCTIONS.contains(name) && skip("(")) return call(name.equals("ln") ? "log" : name);
        return new Code(
                "((double) " + (name.equals("_score") || name.equals("_value") ? name : "params['" + name + "']") + ")",
                false);
    }

    private Code signed(String sign) {
        descend();
        Code operand = operand();
        depth--;
        return sign.equals("!")
                ? new Code("!(" + operand.asTest() + ")", true)
                : new Code(sign + " " + operand.asNumber(), false);
    }

    private Code field() {
        expect("[");
        if (!token.matches("['\"].+")) throw unexpected();
        String field = "doc[" + advance() + "]";
        expect("]");
        if (skip(".") && !skip("value")) {
            if (skip("empty")) return new Code(field + ".empty", true);
            expect("length");
            return new Code("((double) " + field + ".size())", false);
        }
        return new Code("number(" + field + ")", false);
    }

    private Code call(String function) {
        List<String> arguments = new ArrayList<>();
        do arguments.add(choice().asNumber());
        while (skip(","));
        expect(")");
        return new Code("Math." + function + "(" + String.join(", ", arguments) + ")", false);
    }

    private void descend() {
        if (++depth > MAX_DEPTH)
            throw SluiceException.illegalArgument("an [expression] may nest at most " + MAX_DEPTH + " deep");
    }

    private String advance() {
        String taken = token;
        token = tokens.find() ? tokens.group(1) : "";
        return taken;
    }

    private boolean skip(String wanted) {
        if (!token.equals(wanted)) return false;
        advance();
        return true;
    }

    private void expect(String wanted) {
        if (!skip(wanted)) throw unexpected();
    }

    private SluiceException unexpected() {
        return SluiceException.illegalArgument(
                token.isEmpty()
                        ? "the [expression] ends too early"
                        : "an [expression] does not support [" + token + "] at position " + tokens.start(1));
    }
}
