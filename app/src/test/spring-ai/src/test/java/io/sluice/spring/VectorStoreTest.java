package io.sluice.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import org.springframework.ai.document.Document;
import org.springframework.ai.embedding.Embedding;
import org.springframework.ai.embedding.EmbeddingModel;
import org.springframework.ai.embedding.EmbeddingRequest;
import org.springframework.ai.embedding.EmbeddingResponse;
import org.springframework.ai.vectorstore.SearchRequest;
import org.springframework.ai.vectorstore.VectorStore;
import org.springframework.ai.vectorstore.opensearch.OpenSearchVectorStore;

/** Spring AI's vector store, which searches by a {@code knn_score} script or by the {@code knn} query. */
class VectorStoreTest {
    private static final List<String> WORDS = List.of("oak", "pine", "linen", "desk", "chair", "shirt");
    private static final List<String> TEXTS = List.of("oak desk", "oak chair", "pine desk and chair", "linen shirt");

    private static final class WordCounts implements EmbeddingModel {
        @Override
        public EmbeddingResponse call(EmbeddingRequest request) {
            List<String> texts = request.getInstructions();
            return new EmbeddingResponse(IntStream.range(0, texts.size())
                    .mapToObj(i -> new Embedding(embed(new Document(texts.get(i))), i))
                    .toList());
        }

        @Override
        public float[] embed(Document document) {
            float[] vector = new float[WORDS.size()];
            for (int i = 0; i < vector.length; i++)
                vector[i] = document.getText().contains(WORDS.get(i)) ? 1 : 0;
            return vector;
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addsSearchesFiltersAndDeletes(boolean approximate) throws IOException {
        String index = "spring-ai-" + approximate;
        try (var transport = ApacheHttpClient5TransportBuilder.builder(
                        HttpHost.create(URI.create(System.getenv("SLUICE_URL"))))
                .setMapper(new JacksonJsonpMapper())
                .build()) {
            OpenSearchClient client = new OpenSearchClient(transport);
            OpenSearchVectorStore store = OpenSearchVectorStore.builder(client, new WordCounts())
                    .index(index)
                    .dimensions(WORDS.size())
                    .useApproximateKnn(approximate)
                    .initializeSchema(true)
                    .build();
            store.afterPropertiesSet();
            store.add(IntStream.range(0, TEXTS.size())
                    .mapToObj(n -> new Document(
                            "item-" + n,
                            TEXTS.get(n),
                            Map.of("seller", n % 2 == 0 ? "acme" : "birch", "price", 10 * n)))
                    .toList());
            client.indices().refresh(refresh -> refresh.index(index));

            assertThat(search(store, SearchRequest.builder().topK(3))).isEqualTo(TEXTS.subList(0, 3));
            // The exact search halves its scores, on OpenSearch 3 too.
            assertThat(search(store, SearchRequest.builder().similarityThreshold(approximate ? 0.9 : 0.45)))
                    .containsExactly("oak desk");
            assertThat(search(store, SearchRequest.builder().filterExpression("seller == 'birch' && price < 20")))
                    .containsExactly("oak chair");
            assertThat(search(store, SearchRequest.builder().filterExpression("seller in ['acme', 'other']")))
                    .containsExactly("oak desk", "pine desk and chair");

            store.delete("seller == 'birch'");
            store.delete(List.of("item-0"));
            client.indices().refresh(refresh -> refresh.index(index));
            assertThat(search(store, SearchRequest.builder())).containsExactly("pine desk and chair");
            client.indices().delete(delete -> delete.index(index));
        }
    }

    private static List<String> search(VectorStore store, SearchRequest.Builder request) {
        return store.similaritySearch(request.query("oak desk").build()).stream()
                .map(Document::getText)
                .toList();
    }
}
