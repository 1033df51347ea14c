package io.sluice.mapping.analysis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;

/**
 * Changes the text of one of Lucene's regular expressions as an analyzer changes a value. The analyzer never sees the syntax. Filters
 * such as {@code trim} act on a value's ends, so the expression is taken apart far enough to know which text can come to lie there.
 */
public final class RegexpNormalizer {
    private static final String OPERATORS = ".?+*|{}[]()\"\\#@&<>~";

    /** Far more than an expression may have. Nested groups could otherwise double it again and again. */
    private static final int MAX_LENGTH = 16_000;

    /** One operator or class, a quoted text, or a character with its backslash. */
    private static final Pattern TOKEN = Pattern.compile(
            "\\[\\^?+.(?:\\\\.|[^\\]\\\\])*+\\]|\\{[^}]*+\\}|<[^>]*+>|\"[^\"]*+\"|\\\\?+.|\\\\", Pattern.DOTALL);

    private static final Pattern QUANTIFIER = Pattern.compile("[?+*]|\\{.*\\}", Pattern.DOTALL);
    private static final Pattern MAY_BE_ABSENT = Pattern.compile("[?*]|\\{0[,}]");

    /** A token or a whole group, and the quantifiers after it. */
    private record Item(String atom, String repeat) {
        boolean isCharacter() {
            return atom.startsWith("\\")
                    ? atom.length() > 1 && !atom.matches("\\\\[a-zA-Z]")
                    : OPERATORS.indexOf(atom.charAt(0)) < 0;
        }

        String character() {
            return atom.startsWith("\\") ? atom.substring(1) : atom;
        }

        boolean isOptional() {
            return MAY_BE_ABSENT.matcher(repeat).find();
        }

        boolean isSpace() {
            return isCharacter() && character().isBlank();
        }
    }

    /** The flags say whether more of the value may come before it, and after it. */
    private record Part(String pattern, boolean moreBefore, boolean moreAfter) {}

    private final PatternText text;
    private final Map<Part, String> done = new HashMap<>();

    private RegexpNormalizer(PatternText text) {
        this.text = text;
    }

    /** A malformed expression stays malformed. */
    public static String normalize(Analyzer analyzer, String field, String pattern) {
        try (var text = new PatternText(analyzer, field)) {
            return new RegexpNormalizer(text).union(new Part(pattern, false, false));
        }
    }

    private String union(Part part) {
        String normalized = done.get(part);
        if (normalized != null) return normalized;
        normalized = branchesOf(part.pattern()).stream()
                .map(items -> branch(items, part.moreBefore(), part.moreAfter()))
                .collect(Collectors.joining("|"));
        if (normalized.length() > MAX_LENGTH) throw PatternText.tooManyForms();
        done.put(part, normalized);
        return normalized;
    }

    /** A parenthesis without its partner is an item like any operator. */
    private static List<List<Item>> branchesOf(String pattern) {
        List<List<Item>> branches = new ArrayList<>(List.of(new ArrayList<>()));
        Matcher tokens = TOKEN.matcher(pattern);
        for (int at = 0; at < pattern.length() && tokens.find(at); ) {
            String token = tokens.group().equals("(") ? groupAt(pattern, at) : tokens.group();
            at += token.length();
            List<Item> items = branches.getLast();
            if (token.equals("|")) {
                branches.add(new ArrayList<>());
            } else if (!items.isEmpty() && QUANTIFIER.matcher(token).matches()) {
                Item last = items.removeLast();
                items.add(new Item(last.atom(), last.repeat() + token));
            } else {
                items.add(new Item(token, ""));
            }
        }
        return branches;
    }

    private static String groupAt(String pattern, int start) {
        Matcher tokens = TOKEN.matcher(pattern).region(start, pattern.length());
        for (int depth = 0; tokens.find(); ) {
            if (tokens.group().equals("(")) depth++;
            else if (tokens.group().equals(")") && --depth == 0) return pattern.substring(start, tokens.end());
        }
        return "(";
    }

    /** If the optional items at an end of the value are absent, the text beside them is that end, and may be changed otherwise. */
    private String branch(List<Item> items, boolean moreBefore, boolean moreAfter) {
        Set<String> ways = new LinkedHashSet<>(List.of(row(items, moreBefore, moreAfter)));
        int start = 0;
        int end = items.size();
        // Leaving out an operand could make a malformed expression valid, or a valid one malformed.
        if (items.stream().noneMatch(item -> item.atom().matches("[&~]"))) {
            while (!moreBefore && start < end && items.get(start).isOptional()) start++;
            while (!moreAfter && end > start && items.get(end - 1).isOptional()) end--;
        }
        if (start == end) return ways.iterator().next();
        for (int from : IntStream.of(0, start).distinct().toArray()) {
            for (int to : IntStream.of(items.size(), end).distinct().toArray()) {
                if (from == 0 && to == items.size()) continue;
                List<Item> rest = items.subList(from, to);
                // White space that the expression spells out is always required.
                boolean before = moreBefore || (from > 0 && rest.getFirst().isSpace());
                boolean after =
                        moreAfter || (to < items.size() && rest.getLast().isSpace());
                String atEnds = row(rest, before, after);
                if (!atEnds.equals(row(rest, before || from > 0, after || to < items.size()))) ways.add(atEnds);
            }
        }
        return String.join("|", ways);
    }

    private String row(List<Item> items, boolean moreBefore, boolean moreAfter) {
        var row = new StringBuilder();
        for (int at = 0, end; at < items.size(); at = end) {
            var run = new StringBuilder();
            for (end = at;
                    end < items.size()
                            && items.get(end).isCharacter()
                            && items.get(end).repeat().isEmpty();
                    end++) run.append(items.get(end).character());
            if (end == at) end++;
            boolean before = moreBefore || at > 0;
            boolean after = moreAfter || end < items.size();
            if (run.isEmpty()) {
                row.append(item(items.get(at), before, after));
                continue;
            }
            List<String> forms = text.formsOf(run.toString(), before, after);
            row.append(forms.size() == 1 && !forms.getFirst().isEmpty() ? escaped(forms.getFirst()) : asOneAtom(forms));
        }
        return row.toString();
    }

    /** What is repeated has itself for a neighbour. */
    private String item(Item item, boolean moreBefore, boolean moreAfter) {
        boolean repeats = !item.repeat().matches("\\??");
        boolean before = moreBefore || repeats;
        boolean after = moreAfter || repeats;
        String atom = item.atom();
        if (item.isCharacter()) return asOneAtom(text.formsOf(item.character(), before, after)) + item.repeat();
        String inside = atom.length() < 2 ? "" : atom.substring(1, atom.length() - 1);
        if (inside.isEmpty()) return atom + item.repeat();
        String changed = switch (atom.charAt(0)) {
            case '(' -> "(" + union(new Part(inside, before, after)) + ")";
            case '"' -> asOneAtom(text.formsOf(inside, before, after));
            case '[' ->
                inside.startsWith("^") ? "[^" + members(inside.substring(1)) + "]" : "[" + members(inside) + "]";
            default -> atom;
        };
        return changed + item.repeat();
    }

    private static String asOneAtom(List<String> forms) {
        String first = forms.getFirst();
        return forms.size() == 1 && first.codePointCount(0, first.length()) == 1
                ? escaped(first)
                : forms.stream()
                        .map(form -> form.isEmpty() && forms.size() > 1 ? "()" : escaped(form))
                        .collect(Collectors.joining("|", "(", ")"));
    }

    private static String escaped(String plain) {
        return plain.codePoints()
                .mapToObj(character -> (OPERATORS.indexOf(character) >= 0 ? "\\" : "") + Character.toString(character))
                .collect(Collectors.joining());
    }

    /**
     * A class lists its members once for each form of its letters. Only a letter that becomes one other letter changes. An escaped one
     * names a class, which in the other case means its opposite.
     */
    private String members(String written) {
        List<List<String>> members = new ArrayList<>();
        boolean escaped = false;
        for (int character : written.codePoints().toArray()) {
            String member = Character.toString(character);
            List<String> letters = escaped || !Character.isLetter(character)
                    ? List.of()
                    : text.formsOf(member, true, true).stream()
                            .filter(form -> form.codePointCount(0, form.length()) == 1
                                    && Character.isLetter(form.codePointAt(0)))
                            .toList();
            members.add(letters.isEmpty() ? List.of(member) : letters);
            escaped = !escaped && character == '\\';
        }
        var all = new StringBuilder();
        for (int form = 0; form < members.stream().mapToInt(List::size).max().orElse(0); form++) {
            // These are plain only at the start of a class.
            if (form > 0 && "-]".indexOf(written.charAt(0)) >= 0) all.append('\\');
            for (List<String> forms : members) all.append(forms.get(Math.min(form, forms.size() - 1)));
        }
        return all.toString();
    }
}
