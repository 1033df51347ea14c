package io.sluice.search;

import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sluice.index.IndexResources;
import io.sluice.mapping.field.MappedField;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code exists} of a field that is only stored, among documents that a release before 0.6.0 indexed. */
class OldExistsTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final String SEARCH = "{'sort': '_doc', 'query': {'exists': {'field': 'media.picture'}}}";

    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), """
                {"properties": {
                  "tags": {"type": "keyword"}, "sizes": {"type": "long"}, "photo": {"type": "keyword", "copy_to": "media.picture"},
                  "media": {"properties": {"picture": {"type": "keyword", "index": false, "doc_values": false, "store": true}}}}}""");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private void load(List<String> sources) throws IOException {
        for (int id = 0; id < sources.size(); id++)
            rig.shards
                    .getFirst()
                    .put(
                            "" + id,
                            sources.get(id).replace('\'', '"'),
                            fields -> fields.stream()
                                    .filter(field -> !field.name().equals(MappedField.FIELD_NAMES))
                                    .toList());
        rig.publish();
    }

    @Test
    void everySpellingOfTheKeyCounts() throws IOException {
        load(List.of(
                "{'media': {'picture': 'a'}}",
                "{'media.picture': 'a'}",
                "{'media': {'p\\u0069cture': 'a'}}",
                "{'photo': 'a'}",
                "{'tags': 'picture'}",
                "{'media': {'picture': null}}",
                "{}"));
        assertThat(ids(rig.node("p").search("", SEARCH))).containsExactly("0", "1", "2", "3");
    }

    @Test
    void aSourceThatLacksTheKeyIsNotParsed() throws IOException {
        String source = "{'sizes': [" + "1,".repeat(2_000) + "1]}";
        load(Collections.nCopies(500, source));
        rig.node("p").search("preference=_only_local", SEARCH);
        long before = THREADS.getTotalThreadAllocatedBytes();
        assertThat(ids(rig.node("p").search("preference=_only_local", "{'profile': true, " + SEARCH.substring(1))))
                .isEmpty();
        assertThat(THREADS.getTotalThreadAllocatedBytes() - before).isLessThan(500L * 10 * source.length());
    }

    @Test
    void aValueFromBeforeItsFieldWasMappedExists() throws IOException {
        rig.shards
                .getFirst()
                .put(
                        "0",
                        "{\"media\": {\"picture\": \"a\"}}",
                        fields -> fields.stream()
                                .filter(field -> !field.name().equals(MappedField.FIELD_NAMES)
                                        && !field.name().equals("media.picture"))
                                .toList());
        rig.publish();
        assertThat(ids(rig.node("p").search("", SEARCH)))
                .as("an expected failure. If it is fixed, require none and take it off the known issues")
                .containsExactly("0");
    }
}
