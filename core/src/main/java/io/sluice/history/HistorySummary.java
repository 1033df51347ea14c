package io.sluice.history;

/**
 * What an operator is shown of a shard's history.
 *
 * @param earliestMillis the first instant that it can be rewound to
 * @param logBytes of all its chapters
 */
public record HistorySummary(long earliestMillis, long logBytes, WriteSeries writes) {
    /** The writes to count. Both ends are multiples of the interval. */
    public record Span(long fromMillis, long toMillis, long intervalMillis) {
        public boolean contains(long millis) {
            return millis >= fromMillis && millis < toMillis;
        }

        /** Otherwise the chapters must be read. */
        public boolean isInMinutes() {
            return intervalMillis % WriteSeries.MINUTE_MILLIS == 0;
        }
    }
}
