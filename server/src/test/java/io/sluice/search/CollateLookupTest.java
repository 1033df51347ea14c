package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CollateLookupTest {
    @Test
    void oneWithAPlaceholderIsRefused(@TempDir Path root) throws IOException {
        String body = """
                {'suggest':{'s':{'text':'lether','phrase':{'field':'title','collate':{'params':{'shopper':'0'},
                 'query':{'source':{'terms':{'brand':{'index':'items','id':'{{shopper}}','path':'brand'}}}}}}}}}""";
        try (var rig = new SearchRig(root, 1)) {
            rig.load("{'title':'leather'}");
            assertFails(rig.node("client").request("search", "", body), 400, "placeholder");
        }
    }
}
