package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScriptSortTest {
    private static final int DOCS = 6_000;
    private static final int PAGE = 20;

    @Test
    void pagesAreRightWhetherNoMatchesTieOrAllDo(@TempDir Path root) throws IOException {
        try (SearchRig rig = new SearchRig(root, 2, 1)) {
            for (int i = 0; i < DOCS; i++) {
                int n = i * 7_919 % DOCS;
                rig.shards.get(i % 2).put("" + n, "{\"sizes\":" + n + "}");
                if (i == DOCS * 3 / 4) rig.publish();
            }
            rig.publish();
            for (int keys : List.of(1, 3, 100, DOCS)) {
                for (String order : List.of("asc", "desc")) checkPages(rig, keys, order);
            }
        }
    }

    private static void checkPages(SearchRig rig, int keys, String order) {
        List<Integer> expected = IntStream.range(0, DOCS)
                .boxed()
                .sorted(Comparator.comparingInt(n -> (n % keys) * (order.equals("asc") ? 1 : -1)))
                .toList();
        String sort = "[{'_script':{'type':'number','order':'%s','script':'doc.sizes.value %% %d - 1'}},'sizes']"
                .formatted(order, keys);
        String after = "";
        for (int from = 0; from < 2 * PAGE; from += PAGE) {
            List<Integer> page = expected.subList(from, from + PAGE);
            String body = "{'size':" + PAGE + ",'sort':" + sort + after + "}";
            assertThat(SearchRig.ids(rig.node("client").request("search", "", body)))
                    .as(body)
                    .isEqualTo(page.stream().map(String::valueOf).toList());
            after = ",'search_after':[%d,%d]".formatted(page.getLast() % keys - 1, page.getLast());
        }
    }
}
