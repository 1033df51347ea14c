package io.sluice.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.opensearch.client.RequestOptions.DEFAULT;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.opensearch.action.admin.cluster.health.ClusterHealthRequest;
import org.opensearch.action.admin.cluster.repositories.get.GetRepositoriesRequest;
import org.opensearch.action.admin.cluster.snapshots.create.CreateSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.delete.DeleteSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.get.GetSnapshotsRequest;
import org.opensearch.action.admin.cluster.snapshots.restore.RestoreSnapshotRequest;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest;
import org.opensearch.action.admin.indices.alias.get.GetAliasesRequest;
import org.opensearch.action.admin.indices.delete.DeleteIndexRequest;
import org.opensearch.action.admin.indices.flush.FlushRequest;
import org.opensearch.action.admin.indices.forcemerge.ForceMergeRequest;
import org.opensearch.action.admin.indices.open.OpenIndexRequest;
import org.opensearch.action.admin.indices.refresh.RefreshRequest;
import org.opensearch.action.admin.indices.settings.get.GetSettingsRequest;
import org.opensearch.action.admin.indices.settings.put.UpdateSettingsRequest;
import org.opensearch.action.admin.indices.validate.query.ValidateQueryRequest;
import org.opensearch.action.bulk.BulkRequest;
import org.opensearch.action.delete.DeleteRequest;
import org.opensearch.action.get.GetRequest;
import org.opensearch.action.get.MultiGetRequest;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.action.search.ClearScrollRequest;
import org.opensearch.action.search.CreatePitRequest;
import org.opensearch.action.search.DeletePitRequest;
import org.opensearch.action.search.MultiSearchRequest;
import org.opensearch.action.search.SearchRequest;
import org.opensearch.action.search.SearchScrollRequest;
import org.opensearch.action.support.WriteRequest.RefreshPolicy;
import org.opensearch.action.update.UpdateRequest;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.client.RethrottleRequest;
import org.opensearch.client.core.CountRequest;
import org.opensearch.client.core.GetSourceRequest;
import org.opensearch.client.indices.AnalyzeRequest;
import org.opensearch.client.indices.CloseIndexRequest;
import org.opensearch.client.indices.CreateIndexRequest;
import org.opensearch.client.indices.GetIndexRequest;
import org.opensearch.client.indices.GetMappingsRequest;
import org.opensearch.client.indices.PutMappingRequest;
import org.opensearch.client.tasks.CancelTasksRequest;
import org.opensearch.client.tasks.TaskId;
import org.opensearch.common.unit.Fuzziness;
import org.opensearch.common.unit.TimeValue;
import org.opensearch.data.client.orhlc.ClientConfiguration;
import org.opensearch.data.client.orhlc.RestClients;
import org.opensearch.index.query.QueryBuilders;
import org.opensearch.index.reindex.DeleteByQueryRequest;
import org.opensearch.index.reindex.UpdateByQueryRequest;
import org.opensearch.search.suggest.SuggestBuilder;
import org.opensearch.search.suggest.SuggestBuilders;

/** Every documented endpoint that the high-level client has a call for. It writes out its own stand-ins for "not set". */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HighLevelCallsTest {
    private static final String INDEX = "calls";
    private static final Map<String, Object> SOURCE = Map.of("n", 1);

    private final RestHighLevelClient client = RestClients.create(ClientConfiguration.builder()
                    .connectedTo(ShopTest.address())
                    .withSocketTimeout(ShopTest.TIMEOUT)
                    .build())
            .rest();

    @BeforeAll
    void fill() throws IOException {
        create(INDEX);
        client.index(put(INDEX, "1").setRefreshPolicy(RefreshPolicy.IMMEDIATE), DEFAULT);
    }

    @AfterAll
    void close() throws IOException {
        client.close();
    }

    @Test
    void creates() throws IOException {
        assertThat(client.index(put("calls-new", "a").create(true), DEFAULT)
                        .status()
                        .getStatus())
                .isEqualTo(201);
        var bulk = new BulkRequest()
                .add(put("calls-new", "a").create(true))
                .add(put("calls-new", "b").create(true))
                .add(new IndexRequest("calls-new").create(true).source(SOURCE))
                .add(new UpdateRequest("calls-new", "a").doc(Map.of("n", 2)))
                .add(new DeleteRequest("calls-new", "b"));
        assertThat(client.bulk(bulk, DEFAULT).getItems())
                .extracting(item -> item.status().getStatus())
                .containsExactly(409, 201, 201, 200, 200);
        assertThat(client.update(new UpdateRequest("calls-new", "a").doc(SOURCE), DEFAULT)
                        .getVersion())
                .isEqualTo(3);
        assertThat(client.delete(new DeleteRequest("calls-new", "a"), DEFAULT).getVersion())
                .isEqualTo(4);
        client.indices().refresh(new RefreshRequest("calls-new"), DEFAULT);
        var all = new DeleteByQueryRequest("calls-new").setQuery(QueryBuilders.matchAllQuery());
        assertThat(client.deleteByQuery(all, DEFAULT).getDeleted()).isOne();
    }

    @Test
    void upserts() throws IOException {
        var upsert = new UpdateRequest("calls-upserted", "a")
                .doc(SOURCE)
                .docAsUpsert(true)
                .detectNoop(false);
        assertThat(client.update(upsert, DEFAULT).getVersion()).isOne();
        assertThat(client.update(upsert, DEFAULT).getVersion()).isEqualTo(2);
    }

    @Test
    void updatesByQueryAndSteersTheJob() throws IOException {
        String name = "calls-jobs";
        var three = new BulkRequest().add(put(name, "a"), put(name, "b"), put(name, "c"));
        client.bulk(three.setRefreshPolicy(RefreshPolicy.IMMEDIATE), DEFAULT);
        var update = new UpdateByQueryRequest(name).setBatchSize(1).setRefresh(true);
        assertThat(client.updateByQuery(update, DEFAULT).getUpdated()).isEqualTo(3);

        String task = client.submitUpdateByQueryTask(update.setRequestsPerSecond(0.001f), DEFAULT)
                .getTask();
        var slower = new RethrottleRequest(new org.opensearch.core.tasks.TaskId(task), 0.0001f);
        assertThat(client.updateByQueryRethrottle(slower, DEFAULT).getTasks()).hasSize(1);
        var cancel = new CancelTasksRequest.Builder().withTaskId(new TaskId(task));
        assertThat(client.tasks().cancel(cancel.build(), DEFAULT).getTasks()).hasSize(1);
    }

    @Test
    void completesAMisspelledWord() throws IOException {
        String name = "calls-completed";
        var fields = Map.of("properties", Map.of("name", Map.of("type", "completion")));
        client.indices().create(new CreateIndexRequest(name).mapping(fields), DEFAULT);
        client.index(new IndexRequest(name).source("name", "oak").setRefreshPolicy(RefreshPolicy.IMMEDIATE), DEFAULT);
        var fuzzy = SuggestBuilders.completionSuggestion("name").prefix("oek", Fuzziness.AUTO);
        var search = new SearchRequest(name);
        search.source().suggest(new SuggestBuilder().addSuggestion("words", fuzzy));
        assertThat(client.search(search, DEFAULT).getSuggest().toString()).contains("oak");
    }

    @Test
    void readsWhyAQueryIsInvalid() throws IOException {
        var request = new ValidateQueryRequest(INDEX).query(QueryBuilders.termQuery("n", "few"));
        request.explain(true);
        var verdict = client.indices().validateQuery(request, DEFAULT);
        assertThat(verdict.isValid()).isFalse();
        assertThat(verdict.getQueryExplanation().get(0).getError()).contains("few");
    }

    @Test
    void gets() throws IOException {
        assertThat(client.mget(new MultiGetRequest().add(INDEX, "1").add(INDEX, "2"), DEFAULT)
                        .getResponses())
                .extracting(item -> item.getResponse().isExists())
                .containsExactly(true, false);
        assertThat(client.get(new GetRequest(INDEX, "1"), DEFAULT).getSource()).isEqualTo(SOURCE);
        assertThat(client.getSource(new GetSourceRequest(INDEX, "1"), DEFAULT).getSource())
                .isEqualTo(SOURCE);
        assertThat(client.exists(new GetRequest(INDEX, "1"), DEFAULT)).isTrue();
        assertThat(client.existsSource(new GetSourceRequest(INDEX, "1"), DEFAULT))
                .isTrue();
    }

    @Test
    void errorsCanBePrinted() throws IOException {
        assertThatThrownBy(() -> client.get(new GetRequest("nope", "1"), DEFAULT))
                .asString()
                .contains("no such index [nope]");
        var bulk = new BulkRequest()
                .add(new DeleteRequest("nope", "1"))
                .add(new UpdateRequest("nope", "1").doc(SOURCE))
                .add(new UpdateRequest(INDEX, "2").doc(SOURCE));
        assertThat(client.bulk(bulk, DEFAULT).buildFailureMessage()).contains("[0]", "[1]", "[2]");
    }

    @Test
    void searches() throws IOException {
        assertThat(client.count(new CountRequest(INDEX), DEFAULT).getCount()).isOne();
        assertThat(client.msearch(new MultiSearchRequest().add(new SearchRequest(INDEX)), DEFAULT)
                        .getResponses())
                .singleElement()
                .satisfies(item -> assertThat(item.getResponse().getHits()).hasSize(1));
        String scroll =
                client.search(new SearchRequest(INDEX).scroll("1m"), DEFAULT).getScrollId();
        assertThat(client.scroll(new SearchScrollRequest(scroll).scroll("1m"), DEFAULT)
                        .getHits())
                .isEmpty();
        var clear = new ClearScrollRequest();
        clear.addScrollId(scroll);
        assertThat(client.clearScroll(clear, DEFAULT).isSucceeded()).isTrue();
        String point = client.createPit(new CreatePitRequest(TimeValue.timeValueMinutes(1), false, INDEX), DEFAULT)
                .getId();
        assertThat(client.getAllPits(DEFAULT).getPitInfos()).isNotEmpty();
        assertThat(client.deletePit(new DeletePitRequest(point), DEFAULT).getDeletePitResults())
                .hasSize(1);
    }

    @Test
    void managesAnIndex() throws IOException {
        String name = "calls-managed";
        var indices = client.indices();
        create(name);
        indices.putMapping(
                new PutMappingRequest(name).source(Map.of("properties", Map.of("n", Map.of("type", "long")))), DEFAULT);
        assertThat(indices.getMapping(new GetMappingsRequest().indices(name), DEFAULT)
                        .mappings())
                .containsOnlyKeys(name);
        indices.putSettings(new UpdateSettingsRequest(name).settings(Map.of("refresh_interval", "2s")), DEFAULT);
        assertThat(indices.getSettings(new GetSettingsRequest().indices(name), DEFAULT)
                        .getSetting(name, "index.refresh_interval"))
                .isEqualTo("2s");
        indices.updateAliases(
                new IndicesAliasesRequest()
                        .addAliasAction(IndicesAliasesRequest.AliasActions.add()
                                .index(name)
                                .alias("managed")),
                DEFAULT);
        assertThat(indices.existsAlias(new GetAliasesRequest("managed"), DEFAULT))
                .isTrue();
        assertThat(indices.getAlias(new GetAliasesRequest("managed"), DEFAULT).getAliases())
                .containsOnlyKeys(name);
        assertThat(indices.get(new GetIndexRequest(name), DEFAULT).getIndices()).containsExactly(name);
        assertThat(indices.analyze(AnalyzeRequest.withIndexAnalyzer(name, "standard", "a b"), DEFAULT)
                        .getTokens())
                .hasSize(2);
        assertThat(indices.flush(new FlushRequest(name), DEFAULT).getFailedShards())
                .isZero();
        assertThat(indices.forcemerge(new ForceMergeRequest(name), DEFAULT).getFailedShards())
                .isZero();
        assertThat(indices.close(new CloseIndexRequest(name), DEFAULT).isAcknowledged())
                .isTrue();
        assertThat(indices.open(new OpenIndexRequest(name), DEFAULT).isAcknowledged())
                .isTrue();
        assertThat(indices.delete(new DeleteIndexRequest(name), DEFAULT).isAcknowledged())
                .isTrue();
        assertThat(indices.exists(new GetIndexRequest(name), DEFAULT)).isFalse();
    }

    @Test
    void readsTheCluster() throws IOException {
        assertThat(client.ping(DEFAULT)).isTrue();
        assertThat(client.info(DEFAULT).getClusterName()).isNotEmpty();
        assertThat(client.cluster()
                        .health(new ClusterHealthRequest(INDEX), DEFAULT)
                        .getActiveShards())
                .isOne();
    }

    @Test
    void takesAndRestoresASnapshot() throws IOException {
        var snapshots = client.snapshot();
        assertThat(snapshots
                        .getRepository(new GetRepositoriesRequest(), DEFAULT)
                        .repositories())
                .hasSize(1);
        create("calls-closed");
        client.indices().close(new CloseIndexRequest("calls-closed"), DEFAULT);
        var take = new CreateSnapshotRequest("bucket", "calls")
                .indices(INDEX, "calls-clos*")
                .waitForCompletion(true);
        assertThat(snapshots.create(take, DEFAULT).getSnapshotInfo().indices())
                .containsExactlyInAnyOrder(INDEX, "calls-closed");
        assertThat(snapshots.get(new GetSnapshotsRequest("bucket"), DEFAULT).getSnapshots())
                .hasSize(1);
        var restore = new RestoreSnapshotRequest("bucket", "calls")
                .renamePattern(INDEX)
                .renameReplacement("restored-calls")
                .waitForCompletion(true);
        assertThat(snapshots.restore(restore, DEFAULT).getRestoreInfo().successfulShards())
                .isEqualTo(2);
        assertThat(client.exists(new GetRequest("restored-calls", "1"), DEFAULT))
                .isTrue();
        assertThat(snapshots
                        .delete(new DeleteSnapshotRequest("bucket", "calls"), DEFAULT)
                        .isAcknowledged())
                .isTrue();
    }

    private void create(String name) throws IOException {
        client.indices().create(new CreateIndexRequest(name).settings(Map.of("number_of_replicas", 0)), DEFAULT);
    }

    private static IndexRequest put(String index, String id) {
        return new IndexRequest(index).id(id).source(SOURCE);
    }
}
