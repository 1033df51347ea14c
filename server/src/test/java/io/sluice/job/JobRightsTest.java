package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.access.ApiKey;
import io.sluice.access.Keyring;
import io.sluice.access.Rights;
import io.sluice.catalog.Catalog;
import io.sluice.load.Caller;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A job that began below feature level 4 has stored no rights. */
final class JobRightsTest {
    private static final String ROLE = "{\"r\":{\"indices\":[{\"names\":[\"a-*\"],\"privileges\":[\"all\"]}]}}";
    private static final ApiKey KEY =
            new ApiKey("key-3fa1c2d4e5b60718", "a", "admin", "", ROLE, "{}", 1, 0, 0, 0, false);

    @Test
    void aKeysJobHasThoseOfItsKey() {
        assertThat(List.of("a-live", "b-live"))
                .filteredOn(rightsOf(KEY.id()).aliases()::covers)
                .containsExactly("a-live");
    }

    @Test
    void aTokensJobIsCheckedOnlyAtItsStart() {
        assertThat(rightsOf("jwt:ann").aliases().covers("b-live"))
                .as("an expected failure. If it is fixed, require false and take it off the known issues")
                .isTrue();
    }

    private static Rights rightsOf(String user) {
        Catalog empty = new Catalog("cluster", 1, new TreeMap<>(), List.of());
        return new JobRecord.Label(1, "", "", "", new Caller(user, "", ""), null)
                .rightsIn(empty.with(empty.extensions().with(new Keyring(List.of(KEY), List.of()))));
    }
}
