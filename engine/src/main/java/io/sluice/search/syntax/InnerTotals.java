package io.sluice.search.syntax;

import io.sluice.json.RawJson;
import java.util.function.UnaryOperator;

/** Shards render a hit without knowing of {@code rest_total_hits_as_int}, which each page of a scroll may set anew. */
public final class InnerTotals {
    private InnerTotals() {}

    /** A rendered hit, with the totals of its {@code inner_hits} at every depth as plain numbers if so asked. */
    public static byte[] shown(byte[] hit, boolean asNumbers) {
        return asNumbers ? inHit(RawJson.ofValid(hit)).toBytes() : hit;
    }

    private static RawJson inHit(RawJson hit) {
        return changed(
                hit, "inner_hits", all -> all.withValues((_, one) -> changed(one, "hits", InnerTotals::inList), false));
    }

    private static RawJson inList(RawJson list) {
        return list.withValues(
                (name, value) -> switch (name) {
                    case "total" -> value.members().get("value");
                    case "hits" -> value.withElements((hit, _) -> inHit(hit));
                    default -> null;
                },
                false);
    }

    private static RawJson changed(RawJson object, String member, UnaryOperator<RawJson> change) {
        return object.withValues((name, value) -> name.equals(member) ? change.apply(value) : null, false);
    }
}
