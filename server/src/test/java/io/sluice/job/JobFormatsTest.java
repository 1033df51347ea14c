package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.JobEntry;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.5.0 wrote these bytes. Feature level 2 writes the same, and level 3 loses nothing of them. */
final class JobFormatsTest {
    private static final byte[] RECORD = Base64.getDecoder()
            .decode("U0xKBQPUjcbnmJKZAwVjbG9uZRBjbG9uZSBbYV0gdG8gW2JdBm5vZGUtMQAAAAZub2RlLTL/////////+0AEAAAAAA"
                    + "AAAQEHCnsiZG9uZSI6MX0JAQsOeyJzdGF0dXMiOjIwMH0BPFF6Vg==");
    private static final byte[] CATALOG = Base64.getDecoder()
            .decode("U0xDBQdjbHVzdGVyAQAAAAAAAAAAAAGHgICAgICAgEAAAGR7ImNvcHkqLC1jb3B5LTIiOnsidXVpZCI6IiJ9LCJkZW"
                    + "5pZWQiOnsidXVpZCI6IiJ9LCJtYWRlIjp7InV1aWQiOiJ1MiIsIm9wZW4iOnRydWV9LCJfcmVwZWF0ZWQiOnRydWV9"
                    + "AgAAHvUh3g==");

    @Test
    @AtFeatureLevel(2)
    void aRecord() {
        JobRecord job = JobRecord.decode(RECORD);
        assertThat(job.label().taskId()).isEqualTo("node-1:1799426157938388");
        assertThat(job.runner()).isEqualTo(new JobRecord.Runner("node-2", -5));
        assertThat(job.wishes()).isEqualTo(new JobRecord.Wishes(2.5, true));
        assertThat(job.unawaited()).isTrue();
        assertThat(job.state()).isEqualTo(JobState.ENDED);
        assertThat(job.encode()).isEqualTo(RECORD);

        Formats.learnOfLevel(3);
        assertThat(JobRecord.decode(job.encode())).usingRecursiveComparison().isEqualTo(job);
    }

    @Test
    @AtFeatureLevel(2)
    void anEntryInTheCatalog() {
        Catalog catalog = CatalogObject.decode(CATALOG).catalog();
        JobEntry job = catalog.job(7);
        assertThat(catalog.rebuilds()).isEmpty();
        assertThat(job.created()).isEqualTo(Map.of("made", new JobEntry.Created("u2", true)));
        assertThat(job.denied()).containsExactly("copy*,-copy-2", "denied");
        assertThat(job.repeated()).isTrue();
        assertThat(CatalogObject.first(catalog).encode()).isEqualTo(CATALOG);

        Formats.learnOfLevel(3);
        Catalog more = catalog.with(JobEntry.of(8));
        byte[] tagged = CatalogObject.first(more).encode();
        assertThat(CatalogObject.decode(tagged).catalog()).isEqualTo(more);
        assertThat(tagged).asString().doesNotContain("_repeated");
    }
}
