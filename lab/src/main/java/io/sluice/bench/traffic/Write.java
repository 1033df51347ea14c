package io.sluice.bench.traffic;

import java.util.List;

/**
 * One operation of a bulk. A revision packs the run that made it, its number among that run's writes to the item, and
 * its kind. The load is revision 0.
 */
public record Write(int item, long revision) {
    public static final long LOADED = 0;

    private static final int KIND_BITS = 2;
    private static final int NUMBER_BITS = 28;
    private static final Kind[] KINDS = Kind.values();

    public enum Kind {
        WHOLE,
        PRICE,
        STOCK,
        DELETE
    }

    public static Write of(int item, long run, int number, Kind kind) {
        return new Write(item, (((run << NUMBER_BITS) | number) << KIND_BITS) | kind.ordinal());
    }

    public long run() {
        return revision >>> (NUMBER_BITS + KIND_BITS);
    }

    public int number() {
        return (int) (revision >>> KIND_BITS) & ((1 << NUMBER_BITS) - 1);
    }

    public Kind kind() {
        return KINDS[(int) revision & ((1 << KIND_BITS) - 1)];
    }

    public static String bulkBody(Marketplace market, List<Write> writes) {
        StringBuilder out = new StringBuilder(600 * writes.size());
        for (Write write : writes) write.appendLines(market.listing(write.item, write.revision), out);
        return out.toString();
    }

    private void appendLines(Listing listing, StringBuilder out) {
        String target = "{\"_id\":\"" + item + "\",\"routing\":\"" + Marketplace.sellerKey(listing.seller()) + '"';
        switch (kind()) {
            case WHOLE ->
                listing.appendJson(out.append("{\"index\":").append(target).append("}}\n"));
            case DELETE -> out.append("{\"delete\":").append(target).append("}}");
            case PRICE, STOCK -> {
                // Updates of a busy item overlap.
                out.append("{\"update\":").append(target).append(",\"retry_on_conflict\":10}}\n{\"doc\":{");
                if (kind() == Kind.PRICE) listing.appendPrice(out);
                else listing.appendStock(out);
                out.append("}}");
            }
        }
        out.append('\n');
    }
}
