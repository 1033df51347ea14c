package io.sluice.job.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.Rebuild;
import io.sluice.job.rebuild.RebuildOrder.Kind;
import io.sluice.write.FakeCatalog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class RebuildJobTest {
    @ParameterizedTest
    @EnumSource
    void aClosedTargetWithoutANoteIsNotedAsItsKindBegan(Kind kind) {
        FakeCatalog source = new FakeCatalog(2, "{}");
        Catalog catalog = source.current()
                .with(source.index().copy("new", "u2", 0).withClosed(true))
                .with(Rebuild.begun(7, source.index().uuid(), "u2", "{}"));
        assertThat(RebuildJob.withTargetNoted(catalog, 7, kind)
                        .job(7)
                        .created()
                        .get("new")
                        .open())
                .isEqualTo(kind == Kind.REBUILD);
    }
}
