package io.sluice.region;

import io.sluice.shard.CommitPoint;

/** What following needs to know of indices' formats and names, which this module cannot read. No method blocks. */
public interface RegionHost {
    /** That of a shard with no documents. No primary can start from it. */
    CommitPoint blank();

    /** The number of the last log record that it holds. */
    long lastRecordIn(CommitPoint commitPoint);

    /** As a request's pattern would. */
    boolean matches(String pattern, String indexName);
}
