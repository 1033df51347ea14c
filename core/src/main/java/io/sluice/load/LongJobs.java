package io.sluice.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every job that has proved long, whether it has a seat or waits for one. Once more than can run have one shape, those are <i>the
 * crowd</i>, with a {@link LongLine} and seats of their own. So other slow searches do not share their fate.
 */
final class LongJobs {
    /** @param caller null if several have sent them */
    private record Crowd(int shape, @Nullable Caller caller) {
        boolean has(QueuedJob job) {
            return job.knownShape() == shape
                    && (caller == null || caller.equals(job.caller) || caller.equals(job.caller.withoutId()));
        }
    }

    private final int threads;
    private final LongLine ofCrowd;
    private final LongLine ofOthers;
    private @Nullable Crowd crowd;

    LongJobs(int threads, long now) {
        this.threads = threads;
        this.ofCrowd = new LongLine(threads, now);
        this.ofOthers = new LongLine(threads, now);
    }

    int size() {
        return ofCrowd.jobs().size() + ofOthers.jobs().size();
    }

    boolean isOfCrowd(QueuedJob job) {
        return crowd != null && crowd.has(job);
    }

    LongLine lineFor(QueuedJob job) {
        return isOfCrowd(job) ? ofCrowd : ofOthers;
    }

    void add(QueuedJob job, long now) {
        if (ofCrowd.jobs().isEmpty()) crowd = null;
        lineFor(job).add(job, now);
        if (crowd != null || size() <= threads) return;
        List<QueuedJob> alike = ofOthers.jobs().stream()
                .filter(other -> other.knownShape() == job.knownShape())
                .toList();
        if (alike.size() <= threads) return;
        Caller caller = onlyOne(alike, it -> it.caller);
        crowd = new Crowd(job.knownShape(), caller != null ? caller : onlyOne(alike, it -> it.caller.withoutId()));
        for (QueuedJob member : alike) {
            ofOthers.remove(member);
            ofCrowd.add(member, now);
        }
    }

    private static @Nullable Caller onlyOne(List<QueuedJob> jobs, Function<QueuedJob, Caller> name) {
        return jobs.stream().map(name).distinct().count() == 1 ? name.apply(jobs.getFirst()) : null;
    }

    /** Returns those that cannot end in time. Each waits or is paused. */
    List<QueuedJob> review(long now) {
        if (size() == 0) return List.of();
        List<QueuedJob> hopeless = new ArrayList<>();
        ofCrowd.review(now, hopeless);
        ofOthers.review(now, hopeless);
        return hopeless;
    }
}
