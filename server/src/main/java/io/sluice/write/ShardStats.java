package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * A primary's figures. Documents and segments are those of its published checkpoint, and totals count from its promotion.
 *
 * @param mergesRunning includes those that wait for replicas to fetch them, and forced merges that have yet to start
 */
public record ShardStats(
        long docs,
        long deletedDocs,
        long segments,
        long mergesRunning,
        long indexTotal,
        long deleteTotal,
        long noopTotal,
        long getTotal) {
    public static ShardStats readFrom(Decoder in) {
        return new ShardStats(
                in.number(), in.number(), in.number(), in.number(), in.number(), in.number(), in.number(), in.number());
    }

    public void writeTo(Encoder out) {
        out.number(docs).number(deletedDocs).number(segments).number(mergesRunning);
        out.number(indexTotal).number(deleteTotal).number(noopTotal).number(getTotal);
    }
}
