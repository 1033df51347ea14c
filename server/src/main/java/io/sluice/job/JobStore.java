package io.sluice.job;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.UnknownFieldException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.error.Failures;
import io.sluice.format.JobPart;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Jobs' objects in the bucket. Each call blocks, so no fiber may make one. It throws {@link CancellationException} once it is not wanted. */
record JobStore(Fibers fibers, Bucket bucket, BooleanSupplier wanted) {
    static final int READS_AT_ONCE = 16;
    static final Duration READ_PATIENCE = Duration.ofSeconds(5);
    static final Duration WRITE_PATIENCE = Duration.ofSeconds(30);

    private static final String PARTS = Keys.JOBS + "parts/";
    private static final Pattern ID = Pattern.compile(Keys.JOBS + "\\w+/(\\d{1,18})(/.*)?");

    JobStore onlyWhile(BooleanSupplier also) {
        return new JobStore(fibers, bucket, () -> wanted.getAsBoolean() && also.getAsBoolean());
    }

    JobStore within(Duration patience) {
        return until(Deadline.after(Moment.now(Clock.SYSTEM), patience));
    }

    JobStore until(Deadline deadline) {
        return onlyWhile(() -> !deadline.hasPassed());
    }

    private <T> T ask(Function<Requests, T> request) {
        try {
            return fibers.supply(() -> request.apply(bucket.requests(Priority.CATCH_UP, wanted)))
                    .join();
        } catch (CompletionException e) {
            throw Failures.unwrap(e) instanceof RuntimeException cause ? cause : e;
        }
    }

    private Optional<BlobStore.Blob> get(String key) {
        return ask(requests -> Optional.ofNullable(requests.get(key)));
    }

    private Optional<byte[]> content(String key) {
        return get(key).map(blob -> Stored.of(key, blob, JobPart::decode).value());
    }

    /** False if the id is taken. */
    boolean createOrder(long id, byte[] order) {
        byte[] bytes = JobPart.encode(order);
        return ask(requests -> requests.write(Keys.JOB_ORDERS + id, bytes, BlobStore.Condition.ABSENT))
                instanceof Requests.Outcome.Won;
    }

    boolean hasOrder(long id) {
        return get(Keys.JOB_ORDERS + id).isPresent();
    }

    /** Gives the record that the bucket then has under its id. */
    Stored<JobRecord> createRecord(JobRecord job) {
        return write(JobState.ORDERED, job, BlobStore.Condition.ABSENT);
    }

    /** Gives what the bucket then has, which is that very record if the write has won. */
    private Stored<JobRecord> write(JobState replaced, JobRecord job, BlobStore.Condition condition) {
        replaced.requireStepTo(job.state());
        String key = Keys.JOB_RECORDS + job.label().id();
        byte[] bytes = job.encode();
        Runnable ifAbsent = () -> {
            if (condition instanceof BlobStore.Condition.Matches) throw missing(key);
        };
        return switch (ask(requests -> requests.write(key, bytes, condition, ifAbsent))) {
            case Requests.Outcome.Won won -> new Stored<>(job, won.etag());
            case Requests.Outcome.Lost lost -> Stored.of(key, lost.stored(), JobRecord::decode);
        };
    }

    /** Changes a record for as long as the test holds of it and it has not ended, and gives what the bucket then has. */
    @SuppressWarnings("ReferenceEquality")
    Stored<JobRecord> update(Stored<JobRecord> known, Predicate<JobRecord> test, UnaryOperator<JobRecord> change) {
        Stored<JobRecord> latest = known;
        while (latest.value().ending() == null && test.test(latest.value())) {
            JobRecord next = change.apply(latest.value());
            latest = write(latest.value().state(), next, latest.unchanged());
            if (latest.value() == next) break;
        }
        return latest;
    }

    Optional<Stored<JobRecord>> record(long id) {
        return get(Keys.JOB_RECORDS + id).map(blob -> Stored.of(Keys.JOB_RECORDS + id, blob, JobRecord::decode));
    }

    Optional<byte[]> order(long id) {
        return content(Keys.JOB_ORDERS + id);
    }

    /** Throws if it is damaged or lost, unless the job has ended meanwhile. */
    Optional<byte[]> requireOrder(long id) {
        Optional<byte[]> order = order(id);
        // An order is stored before its record, and goes only once that has an ending.
        if (order.isEmpty()
                && record(id).filter(job -> job.value().ending() == null).isPresent())
            throw missing(Keys.JOB_ORDERS + id);
        return order;
    }

    /** Throws if it is damaged, or if it is missing though the job has begun. */
    Optional<Stored<JobRecord>> requireRecord(long id) {
        // The record is read again, since a slow node may have stored both meanwhile.
        return record(id)
                .or(() -> ask(requests -> requests.list(PARTS + id + "/")).isEmpty()
                        ? Optional.empty()
                        : Optional.of(record(id).orElseThrow(() -> missing(Keys.JOB_RECORDS + id))));
    }

    /** For a job with an entry and no record. No listing tells for sure that it has no parts, and a rebuild has none. */
    static JobRecord withoutRecord(long id) {
        return JobRecord.standIn(
                id,
                JobRecord.Ending.givenUp(
                        missing(Keys.JOB_RECORDS + id).getMessage() + ", or its node ended before it began the job"));
    }

    private static CorruptDataException missing(String key) {
        return new CorruptDataException(key + " is missing from the bucket");
    }

    /** Ends a job whatever has become of its record. */
    void end(long id, JobRecord.Ending ending) {
        BlobStore.Blob blob = get(Keys.JOB_RECORDS + id).orElse(null);
        if (blob == null) {
            createRecord(JobRecord.standIn(id, ending));
            return;
        }
        try {
            update(Stored.of(blob, JobRecord::decode), _ -> true, job -> job.with(job.progress(), ending));
        } catch (UnknownFieldException e) {
            throw e;
        } catch (CorruptDataException _) {
            // A record that cannot be read counts as none.
            write(JobState.ORDERED, JobRecord.standIn(id, ending), new BlobStore.Condition.Matches(blob.etag()));
        }
    }

    Optional<byte[]> part(long id, String name) {
        return content(PARTS + id + "/" + name);
    }

    void putPart(long id, String name, byte[] content) {
        BlobStore.Body body = BlobStore.Body.of(JobPart.encode(content));
        ask(requests -> {
            requests.putWhole(PARTS + id + "/" + name, body);
            return true;
        });
    }

    /** The jobs that have not ended, or have just done so. Like every listing, it may be out of date. */
    List<Long> withOrders() {
        return idsUnder(Keys.JOB_ORDERS);
    }

    List<Long> withRecords() {
        return idsUnder(Keys.JOB_RECORDS);
    }

    List<Long> withParts() {
        return idsUnder(PARTS);
    }

    private List<Long> idsUnder(String prefix) {
        return ask(requests -> requests.list(prefix)).stream()
                .map(ID::matcher)
                .filter(Matcher::matches)
                .map(key -> Long.valueOf(key.group(1)))
                .distinct()
                .toList();
    }

    /** Deletes all but the record of a job that has ended. A listing may lack the newest parts, so name those that are known. */
    void deleteWork(long id, Collection<String> knownParts) {
        Set<String> keys = new LinkedHashSet<>(ask(requests -> requests.list(PARTS + id + "/")));
        knownParts.forEach(name -> keys.add(PARTS + id + "/" + name));
        keys.add(Keys.JOB_ORDERS + id);
        delete(List.copyOf(keys));
    }

    void deleteRecord(long id) {
        delete(List.of(Keys.JOB_RECORDS + id));
    }

    private void delete(List<String> keys) {
        ask(requests -> {
            requests.delete(keys);
            return true;
        });
    }
}
