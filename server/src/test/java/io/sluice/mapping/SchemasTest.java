package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;

class SchemasTest {
    private final IndexMetadata first =
            new IndexMetadata("items", "u", 0, 1, 0, 1000, Json.object(), Json.object(), 1, Json.object());
    private final IndexMetadata second =
            first.withMappings(json("{'properties': {'title': {'type': 'text', 'analyzer': 'english'}}}"));
    private final Schemas schemas =
            new Schemas(() -> new Catalog("cluster", 1, new TreeMap<>(), List.of()).with(first));

    @Test
    void eachVersionGetsItsOwnSchema() {
        assertThat(schemas.of(second)).isSameAs(schemas.of(second));
        assertThat(schemas.of(first).field("title")).isNull();
        assertThat(schemas.of(second).field("title")).isNotNull();
    }

    @Test
    void aWritersAnalyzerLearnsOfLaterFields() throws IOException {
        Analyzer analyzer = schemas.indexAnalyzer("u");
        assertThat(firstTerm(analyzer)).isEqualTo("Shoes");
        schemas.of(second);
        schemas.of(first);
        assertThat(firstTerm(analyzer)).isEqualTo("shoe");
    }

    private static String firstTerm(Analyzer analyzer) throws IOException {
        try (TokenStream tokens = analyzer.tokenStream("title", "Shoes")) {
            tokens.reset();
            assertThat(tokens.incrementToken()).isTrue();
            return tokens.getAttribute(CharTermAttribute.class).toString();
        }
    }
}
