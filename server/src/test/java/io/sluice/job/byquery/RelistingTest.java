package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.Document;
import io.sluice.write.Revision;
import org.junit.jupiter.api.Test;

class RelistingTest {
    private static Document document(String routing, long version) {
        return new Document("1", new Revision(version, 0, 1), routing, null);
    }

    @Test
    void aTargetLacksADeletionIfItHasTheMatchOrAnOlderVersion() {
        assertThat(Relisting.lacksWrite(document("a", 2), null, document("a", 1)))
                .isTrue();
        assertThat(Relisting.lacksWrite(document("a", 2), null, document("a", 2)))
                .isTrue();
        assertThat(Relisting.lacksWrite(document("a", 2), null, document("a", 4)))
                .isFalse();
    }

    @Test
    void anotherKeysDocumentIsNotTheMatch() {
        assertThat(Relisting.lacksWrite(document("a", 1), null, document("b", 1)))
                .isFalse();
    }
}
