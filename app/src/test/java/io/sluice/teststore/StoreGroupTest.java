package io.sluice.teststore;

import static io.sluice.teststore.TestStore.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.TestSettings;
import io.sluice.json.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three members keep the contract of one store. */
class StoreGroupTest extends BlobStoreContract {
    private static TestStore group;
    private static BlobStore client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        group = TestStore.group(directory, 3);
        client = group.client("test");
    }

    @AfterAll
    static void stop() throws IOException {
        group.close();
    }

    @Override
    protected BlobStore store() {
        return client;
    }

    @Test
    void faultsAndTotalsCoverEveryMember() {
        BlobStore victim = group.client("victim");
        group.inject("{'clients':['victim'],'errorRate':1}");
        for (int i = 0; i < 30; i++)
            assertThat(failureOf(victim.get("writers/" + i + "/head"))).isEqualTo(Kind.UNKNOWN);

        assertThat(group.stats().at("/clients/victim/requests").asInt()).isEqualTo(30);
        byte[] own = group.send("GET", "/_admin/member/stats", "").body().getBytes(StandardCharsets.UTF_8);
        assertThat(Json.parse(own).at("/clients/victim/requests").asInt()).isBetween(1, 29);
    }

    @Test
    void clientThatListsTheMembersWronglyIsRefused() {
        List<URI> urls = group.urls();
        for (List<URI> wrong :
                List.of(urls.subList(0, 1), urls.subList(0, 2), List.of(urls.get(1), urls.get(2), urls.get(0)))) {
            BlobStore confused = group.client(TestSettings.unsecured(wrong, "confused"));
            assertThat(failureOf(confused.put("catalog", body("x"), Condition.ABSENT)))
                    .isEqualTo(Kind.REFUSED);
        }
    }

    @Test
    void sharesFollowDemandAndAddUpToTheCap() {
        double busy = CapShare.fraction(900, 1000, 3);
        double quiet = CapShare.fraction(100, 1000, 3);
        double idle = CapShare.fraction(0, 1000, 3);
        assertThat(busy + quiet + idle).isBetween(0.999, 1.001);
        assertThat(busy).isGreaterThan(0.8);
        assertThat(idle).isPositive();
    }
}
