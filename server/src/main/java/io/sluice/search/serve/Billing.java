package io.sluice.search.serve;

import io.sluice.id.ShardId;
import io.sluice.load.LoadMeter;
import io.sluice.search.lucene.OpenShard;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/** Charges a job's processor time to its shards. They share one collector, so it is divided by their numbers of documents. */
final class Billing {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private Billing() {}

    /** @param ids of the shards, in the same order */
    static <T> Lane.Work<T> of(Lane.Work<T> work, List<ShardId> ids, List<OpenShard> shards, LoadMeter load) {
        return pulse -> {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            try {
                return work.run(pulse);
            } finally {
                double nanos = (double) (THREADS.getCurrentThreadCpuTime() - startNanos);
                long documents = shards.stream().mapToLong(Billing::size).sum();
                for (int i = 0; i < ids.size(); i++)
                    load.onSearched(ids.get(i), (long) (nanos * (double) size(shards.get(i)) / (double) documents));
            }
        };
    }

    private static long size(OpenShard shard) {
        return 1L + shard.reader().maxDoc();
    }
}
