package io.sluice.mapping.analysis;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rules of one version of a named set, in Solr's syntax. A refusal names a rule by its line, and the first is line 1. */
public record SynonymSet(List<Rule> rules) {
    private static final int MAX_RULES = 250_000;
    private static final int MAX_RULE_LENGTH = 10_000;
    private static final int MAX_ID_LENGTH = 255;
    private static final int MAX_CHARACTERS = 32 << 20;

    /** A rule maps each of its entries to every other, and compiling takes time and memory for each such pair. */
    private static final int MAX_PAIRS = 5_000_000;

    private static final int SHOWN_LENGTH = 200;
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    public record Rule(String id, String synonyms) {}

    /** For rules that a user has sent. It throws a 400 for the first that is malformed, or passes a limit. */
    public static SynonymSet checked(List<Rule> rules) {
        requireRoomFor(rules.size());
        SynonymSet set = new SynonymSet(rules);
        Set<String> ids = HashSet.newHashSet(rules.size());
        long characters = 0;
        long pairs = 0;
        for (int line = 1; line <= rules.size(); line++) {
            Rule rule = rules.get(line - 1);
            if (rule.id.isEmpty() || rule.id.length() > MAX_ID_LENGTH)
                throw set.refusal(line, "must have an id of 1 to " + MAX_ID_LENGTH + " characters");
            if (!ids.add(rule.id)) throw set.refusal(line, "has the id [" + rule.id + "], as an earlier rule does");
            if (rule.synonyms.length() > MAX_RULE_LENGTH)
                throw set.refusal(line, "has over " + MAX_RULE_LENGTH + " characters");
            characters += rule.id.length() + rule.synonyms.length();
            if (characters > MAX_CHARACTERS)
                throw set.refusal(line, "takes the set past " + MAX_CHARACTERS + " characters");
            pairs += set.pairsIn(line);
            if (pairs > MAX_PAIRS)
                throw set.refusal(line, "takes the set past " + MAX_PAIRS + " pairs of an entry and its synonym");
        }
        return set;
    }

    public static void requireRoomFor(int rules) {
        if (rules > MAX_RULES) throw SluiceException.illegalArgument("a synonyms set may have " + MAX_RULES + " rules");
    }

    /** Without the byte order mark that begins a file, or the indent of a comment. Lucene's parser would take either for a word. */
    static String asMeant(String line) {
        String text = line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
        return text.stripLeading().startsWith("# ") ? text.stripLeading() : text;
    }

    /** It is stricter than Lucene's parser, which takes {@code a =>} for a rule that does nothing. */
    private long pairsIn(int line) {
        String text = asMeant(rules.get(line - 1).synonyms);
        if (text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0) throw refusal(line, "has a line break");
        if (text.startsWith("#")) return 0;
        long inputs = 0;
        long entries = 0;
        boolean blank = true;
        int at = -1;
        while (++at <= text.length()) {
            boolean arrow = text.startsWith("=>", at);
            if (at < text.length() && !arrow && text.charAt(at) != ',') {
                if (text.charAt(at) == '\\' && ++at == text.length()) throw refusal(line, "ends in a backslash");
                blank &= Character.isWhitespace(text.charAt(at));
                continue;
            }
            if (blank) throw refusal(line, "has an empty entry");
            blank = true;
            entries++;
            if (!arrow) continue;
            if (inputs > 0) throw refusal(line, "has more than one [=>]");
            inputs = entries;
            entries = 0;
            at++;
        }
        return (inputs > 0 ? inputs : entries) * entries;
    }

    private SluiceException refusal(int line, String complaint) {
        return refusal(line, rules.get(line - 1).synonyms, complaint);
    }

    public static SluiceException refusal(int line, String text, String complaint) {
        String shown = text.length() > SHOWN_LENGTH ? text.substring(0, SHOWN_LENGTH) + "..." : text;
        return SluiceException.illegalArgument("the synonym rule at line " + line + ", [" + shown + "], " + complaint);
    }

    /** The rules of an encoded one, each decoded only as it is reached. */
    public static Stream<Rule> rulesIn(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return IntStream.range(0, in.count()).mapToObj(_ -> new Rule(in.string(), in.string()));
    }

    /** The number of rules in an encoded one. */
    public static int sizeOf(byte[] bytes) {
        return new Decoder(bytes).count();
    }

    public byte[] encode() {
        return new Encoder()
                .list(rules, (rule, out) -> out.string(rule.id).string(rule.synonyms))
                .toBytes();
    }
}
