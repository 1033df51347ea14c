package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessLexer;
import io.sluice.script.grammar.PainlessParser.CollectionContext;
import io.sluice.script.grammar.PainlessParser.EntryContext;
import io.sluice.script.grammar.PainlessParser.ExpressionContext;
import io.sluice.script.grammar.PainlessParser.FilledArrayContext;
import io.sluice.script.grammar.PainlessParser.NewArrayContext;
import io.sluice.script.library.Lists;
import io.sluice.script.library.Maps;
import io.sluice.script.runtime.ElementAccess;
import io.sluice.script.runtime.Run;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;

/** Numbers, strings, lists, maps and arrays that a script spells out. */
final class Literals {
    /** A class file has room for 65,535 bytes of a string, and a character takes up to three. */
    private static final int MAX_PIECE_LENGTH = 20_000;

    private Literals() {}

    static Code of(Token token, boolean negative) {
        String text = token.getText();
        return switch (token.getType()) {
            case PainlessLexer.WHOLE -> whole(token, negative ? "-" : "");
            case PainlessLexer.DECIMAL -> decimal(token, negative ? "-" + text : text);
            case PainlessLexer.STRING -> string(unquoted(token));
            default -> text.equals("null") ? Code.NULL : Code.literal(Boolean.valueOf(text));
        };
    }

    private static Code whole(Token token, String sign) {
        String text = token.getText();
        try {
            if (text.endsWith("l") || text.endsWith("L"))
                return Code.literal(Long.decode(sign + text.substring(0, text.length() - 1)));
            return Code.literal(Integer.decode(sign + text));
        } catch (NumberFormatException _) {
            throw new Mistake(token, "Invalid constant [" + sign + text + "]. A long needs an L after it.");
        }
    }

    private static Code decimal(Token token, String text) {
        if (token.getText().endsWith("f") || token.getText().endsWith("F")) return Code.literal(Float.valueOf(text));
        return Code.literal(Double.valueOf(text));
    }

    private static String unquoted(Token token) {
        String text = token.getText();
        StringBuilder value = new StringBuilder();
        for (int i = 1; i < text.length() - 1; i++) {
            if (text.charAt(i) == '\\') {
                i++;
                if (text.charAt(i) != '\\' && text.charAt(i) != text.charAt(0))
                    throw new Mistake(token, "the only escapes in a string are [\\\\] and [\\" + text.charAt(0) + "]");
            }
            value.append(text.charAt(i));
        }
        return value.toString();
    }

    static Code string(String text) {
        if (text.length() <= MAX_PIECE_LENGTH) return Code.literal(text);
        Code first = Code.literal(text.substring(0, MAX_PIECE_LENGTH));
        return Operators.join(first, string(text.substring(MAX_PIECE_LENGTH)));
    }

    static Code collection(CollectionContext literal, Body body) {
        List<EntryContext> entries = literal.entry();
        boolean isMap = entries.isEmpty() ? literal.getChildCount() > 2 : entries.getFirst().value != null;
        Code copy = new Code(Types.DEF, CodeBuilder::dup);
        List<Code> parts = new ArrayList<>(List.of(body.mark(literal.start)));
        parts.add(
                isMap
                        ? Code.call(Maps.class, "hashMap", HashMap.class, List.of(Run.class), Code.RUN)
                        : Code.call(Lists.class, "arrayList", ArrayList.class, List.of(Run.class), Code.RUN));
        for (EntryContext entry : entries) {
            if (isMap != (entry.value != null))
                throw new Mistake(entry.start, "either every entry has a key, or none has");
            Code key = body.expressions.as(entry.key, Types.DEF);
            Code added = isMap
                    ? Code.call(
                            Maps.class,
                            "put",
                            Types.DEF,
                            List.of(Map.class, Types.DEF, Types.DEF, Run.class),
                            copy,
                            key,
                            body.expressions.as(entry.value, Types.DEF),
                            Code.RUN)
                    : Code.call(
                            Lists.class,
                            "add",
                            boolean.class,
                            List.of(Collection.class, Types.DEF, Run.class),
                            copy,
                            key,
                            Code.RUN);
            parts.add(added.dropped());
        }
        return Code.of(parts).typed(isMap ? HashMap.class : ArrayList.class);
    }

    static Code filledArray(FilledArrayContext literal, Body body) {
        Class<?> element = Types.of(literal.TYPE().getSymbol(), 0);
        List<ExpressionContext> given = literal.expressions() == null
                ? List.of()
                : literal.expressions().expression();
        Code paid = Code.of(
                body.mark(literal.start), Code.onRun("allocateElements", void.class, Code.literal(1L + given.size())));
        return Code.of(
                paid,
                array(
                        element,
                        given.stream()
                                .map(value -> body.expressions.as(value, element))
                                .toList()));
    }

    static Code array(Class<?> element, List<Code> values) {
        TypeKind kind = Types.kind(element);
        return new Code(element.arrayType(), out -> {
            out.loadConstant(values.size());
            if (element.isPrimitive()) out.newarray(kind);
            else out.anewarray(Types.descriptor(element));
            for (int i = 0; i < values.size(); i++)
                values.get(i).write(out.dup().loadConstant(i)).arrayStore(kind);
        });
    }

    static Code emptyArray(NewArrayContext literal, Body body) {
        int dimensions = literal.expression().size();
        Class<?> type = Types.of(literal.TYPE().getSymbol(), dimensions);
        List<Code> parts = new ArrayList<>();
        List<Code> lengths = new ArrayList<>();
        for (ExpressionContext length : literal.expression()) {
            Variable kept = body.temporary(int.class);
            parts.add(kept.store(body.expressions.as(length, int.class)));
            lengths.add(kept.load());
        }
        Code primitive = Code.literal(Types.of(literal.TYPE().getSymbol(), 0).isPrimitive());
        parts.add(Code.call(
                ElementAccess.class,
                "allocateArray",
                void.class,
                List.of(int[].class, boolean.class, Run.class),
                body.mark(literal.start),
                array(int.class, lengths),
                primitive,
                Code.RUN));
        parts.addAll(lengths);
        return Code.of(parts).then(type, out -> out.multianewarray(Types.descriptor(type), dimensions));
    }
}
