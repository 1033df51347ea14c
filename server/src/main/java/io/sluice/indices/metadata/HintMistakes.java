package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;

/**
 * Finds slips within the families of {@link CopiedSettings}. Other releases and plugins add members to those, so a name is refused only
 * if it is nearly one that is known. This is for requests alone: a stored template may have such a slip, and must go on working.
 */
public final class HintMistakes {
    private static final int MOST_SLIPS = 2;

    private enum Form {
        NUMBER("[-+]?[\\d.]+(e[-+]?\\d+)?|infinity"),
        BOOLEAN("true|false"),
        SIZE("-1|0|-?[\\d.]+ ?([kmgtp]b?|b)"),
        TIME("-1|0|-?[\\d.]+ ?(nanos|micros|ms|[smhd])"),
        TEXT("(?s).*");

        private final String pattern;

        Form(String pattern) {
            this.pattern = "(?i)" + pattern;
        }
    }

    private static final SortedMap<String, Form> KNOWN = new TreeMap<>();

    private static final Map<String, Automaton> NEAR = new ConcurrentHashMap<>();

    static {
        know("merge.policy", Form.NUMBER, "deletes_pct_allowed", "expunge_deletes_allowed", "max_merge_at_once");
        know("merge.policy", Form.NUMBER, "reclaim_deletes_weight", "segments_per_tier");
        know("merge.policy", Form.SIZE, "floor_segment", "max_merged_segment");
        know("merge.scheduler", Form.NUMBER, "max_force_merge_mb_per_sec", "max_merge_count", "max_thread_count");
        know("merge.scheduler", Form.BOOLEAN, "auto_throttle");
        know("merge.log_byte_size_policy", Form.NUMBER, "max_merged_docs", "merge_factor");
        know("merge.log_byte_size_policy", Form.SIZE, "max_merge_segment", "min_merge");
        know("merge_on_flush", Form.BOOLEAN, "enabled");
        know("merge_on_flush", Form.TIME, "max_full_flush_merge_wait_time");
        know("merge_on_flush", Form.TEXT, "policy");
        know("translog.retention", Form.TIME, "age");
        know("translog.retention", Form.SIZE, "size");
        know("soft_deletes", Form.BOOLEAN, "enabled");
        know("soft_deletes", Form.NUMBER, "retention.operations");
        know("soft_deletes", Form.TIME, "retention_lease.period");
        know("indexing.slowlog", Form.TEXT, "level", "reformat", "source");
        know("indexing.slowlog.threshold.index", Form.TIME, "warn", "info", "debug", "trace");
        know("knn.algo_param", Form.NUMBER, "ef_search", "ef_construction");
        know("routing.allocation", Form.TEXT, "enable");
        know("routing.allocation", Form.NUMBER, "total_shards_per_node", "total_primary_shards_per_node");
    }

    private HintMistakes() {}

    private static void know(String family, Form form, String... members) {
        for (String member : members) KNOWN.put(family + "." + member, form);
    }

    /** In the {@code settings} of a request's body. */
    public static void refuseIn(JsonNode body) {
        refuse(IndexSettings.parse(body.path("settings")));
    }

    /** A null passes, since it removes a setting. */
    public static void refuse(IndexSettings given) {
        given.values().forEach((name, value) -> {
            if (value.isNull()) return;
            Form form = KNOWN.get(name);
            if (form == null) refuseMisspelling(name);
            else if (!value.asText().strip().matches(form.pattern))
                throw Setting.badValue(
                        "index." + name,
                        value.asText(),
                        "must be a " + form.name().toLowerCase(Locale.ROOT));
        });
    }

    private static void refuseMisspelling(String name) {
        String family = name.substring(0, name.indexOf('.') + 1);
        if (family.isEmpty()) return;
        for (String known : KNOWN.keySet()) {
            if (known.startsWith(family)
                    && Math.abs(known.length() - name.length()) <= MOST_SLIPS
                    && Operations.run(
                            NEAR.computeIfAbsent(
                                    known, _ -> new LevenshteinAutomata(known, true).toAutomaton(MOST_SLIPS)),
                            name))
                throw SluiceException.illegalArgument(
                        "unknown setting [index." + name + "]. Did you mean [index." + known + "]?");
        }
    }
}
