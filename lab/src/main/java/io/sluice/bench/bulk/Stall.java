package io.sluice.bench.bulk;

/** A way for the store to hold up publishing while the log is still stored. */
enum Stall {
    SLOW_UPLOADS("-1", """
            {"methods": ["PUT"], "keyPattern": "/(segments|packs)/", "bytesPerSecond": 200000}"""),
    /** The writer's other shards go on publishing, and fill the log behind it. */
    ONE_SHARD_STUCK("-1", """
            {"methods": ["PUT"], "keyPattern": "\\\\.0/segments/", "bytesPerSecond": 20000}"""),
    NO_UPLOADS("1s", """
            {"methods": ["PUT"], "keyPattern": "/(segments|packs)/", "outage": "blackhole"}"""),
    NO_HEADS("1s", """
            {"methods": ["PUT"], "keyPattern": "/head$", "outage": "blackhole"}""");

    final String refreshInterval;
    final String faults;

    Stall(String refreshInterval, String faults) {
        this.refreshInterval = refreshInterval;
        this.faults = faults;
    }
}
