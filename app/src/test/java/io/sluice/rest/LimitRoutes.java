package io.sluice.rest;

import static io.sluice.rest.LimitQueries.LONG_LIST;
import static io.sluice.rest.LimitQueries.LONG_QUERY;
import static io.sluice.rest.LimitQueries.joined;
import static io.sluice.rest.LimitQueries.many;
import static io.sluice.rest.LimitQueries.words;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;

/** The heaviest request of each route, in an order in which each finds what it needs. Single quotes stand for double ones. */
final class LimitRoutes {
    /**
     * @param address a method and a path. In that and the body, {@code @} stands for the number of the client
     * @param status a refusal that it may get here, as for want of a leader region. Otherwise 0
     */
    record Case(String route, String address, String body, int status) {
        @Override
        public String toString() {
            return route + " " + address;
        }
    }

    static final String SYNONYMS = synonyms(40_000);
    static final String FEATURES =
            many(100, "{'name': 'f#', 'template': {'terms': {'keyword': [" + "'ab',".repeat(1_900) + "'#']}}}");
    static final String WIDE = "{'properties': {" + many(990, "'f#': {'type': 'keyword'}") + "}}";

    private static final String TEMPLATE =
            "{\\'query\\': {\\'term\\': {\\'keyword\\': \\'#" + "{{a}}x".repeat(10_800) + "\\'}}}";
    private static final String SEARCH = "{'query': " + LONG_QUERY + "}";
    private static final String TEXT = "{'text': '" + words(99_000) + "'}";

    private final List<Case> cases = new ArrayList<>();

    private LimitRoutes() {}

    private static String synonyms(int rules) {
        Random random = new Random(1);
        return "{'synonyms_set': ["
                + joined(rules, n -> "{'id': 'r%d', 'synonyms': 'w%1$d, a%x'}".formatted(n, random.nextLong())) + "]}";
    }

    static List<Case> all() {
        LimitRoutes routes = new LimitRoutes();
        routes.addSearches();
        routes.addDocuments();
        routes.addStored();
        routes.addIndices();
        routes.addLooks();
        return routes.cases;
    }

    private void add(String route, String address, String body) {
        cases.add(new Case(route, address, body, 0));
    }

    /** Each line has a route, an address, and perhaps a status. */
    private void addPlain(String lines) {
        lines.lines()
                .map(line -> line.split(" +", -1))
                .forEach(words -> cases.add(new Case(
                        words[0], words[1] + " " + words[2], "", words.length > 3 ? Integer.parseInt(words[3]) : 0)));
    }

    private void addSearches() {
        LimitQueries.searches()
                .forEach((kind, body) ->
                        add("search", "POST /shop-*/_search?preference=" + kind.replace(' ', '-'), body));
        add("count", "POST /shop-*/_count", SEARCH);
        add("validate_query", "POST /shop-*/_validate/query", SEARCH);
        add("explain", "POST /shop-0/_explain/1", SEARCH);
        add("msearch", "POST /shop-0/_msearch", "{}\n{'size': 10000}\n".repeat(1_000));
        String template = "{'source': '" + TEMPLATE + "', 'params': {'a': '@'}}";
        add("search_template", "POST /shop-*/_search/template", template);
        add("render_search_template", "POST /_render/template", template);
        add(
                "msearch_template",
                "POST /shop-0/_msearch/template",
                many(30, "{}\n" + template + "\n").replace("\n,", "\n"));
        add("rank_eval", "POST /shop-0/_rank_eval", """
                {'metric': {'precision': {'k': 10}}, 'templates': [%s],
                 'requests': [{'id': 'one', 'template_id': '0', 'params': {}, 'ratings': []}]}""".formatted(
                        many(30, "{'id': '#', 'template': {'source': '@" + TEMPLATE + "'}}"))
                .replace("'@{", "'{"));
        add("search", "POST /shop-*/_search?scroll=1m", SEARCH);
        cases.add(new Case("scroll", "POST /_search/scroll", "{'scroll_id': '" + "x".repeat(2_000_000) + "'}", 404));
        cases.add(new Case("delete_pit", "DELETE /_search/point_in_time", "{'pit_id': " + LONG_LIST + "}", 400));
        addPlain("""
                clear_scroll     DELETE /_search/scroll/_all 404
                create_pit       POST /*/_search/point_in_time?keep_alive=1m
                get_all_pits     GET /_search/point_in_time/_all
                delete_all_pits  DELETE /_search/point_in_time/_all
                field_caps       GET /*/_field_caps?fields=*""");
        add(
                "indices.analyze",
                "POST /shop-0/_analyze",
                "{'analyzer': 'asking', 'explain': true, 'text': '" + words(2_000) + "'}");
    }

    private void addDocuments() {
        add("create", "PUT /written/_create/@", TEXT);
        add("update", "POST /written/_update/@", "{'doc': " + TEXT.replace('w', 'v') + "}");
        String ids = "{'ids': [" + "'0',".repeat(99) + "'0']}";
        add("mget", "POST /written/_mget", ids);
        String madeUp = "{'term_statistics': true, 'doc': {'text': '%s'}}";
        add("termvectors", "POST /written/_termvectors", madeUp.formatted(words(5_000)));
        add(
                "mtermvectors",
                "POST /written/_mtermvectors",
                "{'docs': [" + many(200, madeUp.formatted(words(100))) + "]}");
        addPlain("""
                get          GET /written/_doc/0
                get_source   GET /written/_source/0""");
        for (Map.Entry<String, IntFunction<String>> type : LimitQueries.VALUES.entrySet()) {
            int values = type.getKey().matches("nested|search_.*|completion|geo_.*|.*_range") ? 9_900 : 40_000;
            add(
                    "index",
                    "PUT /written/_doc/@?routing=" + type.getKey(),
                    "{'" + type.getKey() + "': [" + joined(values, type.getValue()) + "]}");
        }
        add(
                "bulk",
                "POST /written/_bulk",
                many(20_000, "{'delete': {'_id': 'absent-#'}}\n").replace(",", ""));
        add("update_by_query", "POST /shop-*/_update_by_query?conflicts=proceed", SEARCH);
        add("delete_by_query", "POST /shop-*/_delete_by_query?conflicts=proceed", SEARCH);
        add(
                "reindex",
                "POST /_reindex",
                "{'source': {'index': 'shop-*', 'query': " + LONG_QUERY + "}, 'dest': {'index': 'written'}}");
        addPlain("""
                refresh     POST /_refresh
                flush       POST /_flush
                delete      DELETE /written/_doc/@
                forcemerge  POST /written/_forcemerge?max_num_segments=1""");
    }

    private void addStored() {
        add("synonyms.put_synonym", "PUT /_synonyms/set@", SYNONYMS);
        add("synonyms.put_synonym_rule", "PUT /_synonyms/set@/more", "{'synonyms': 'a, b'}");
        add("ltr.put_featureset", "PUT /_ltr/own/_featureset/set@", "{'featureset': {'features': [" + FEATURES + "]}}");
        add(
                "ltr.add_features",
                "POST /_ltr/own/_featureset/set@/_addfeatures",
                "{'features': [{'name': 'more', 'template': {'match_all': {}}}]}");
        add(
                "ltr.create_model",
                "POST /_ltr/own/_featureset/set@/_createmodel",
                "{'model': {'name': 'm@', 'model': {'type': 'model/linear', 'definition': {'f0': 1}}}}");
        add("put_script", "PUT /_scripts/t@", "{'script': {'lang': 'mustache', 'source': '" + TEMPLATE + "'}}");
        add("put_template", "PUT /_template/t@", "{'index_patterns': ['old-@-*'], 'mappings': " + WIDE + "}");
        add("put_component_template", "PUT /_component_template/t@", "{'template': {'mappings': " + WIDE + "}}");
        add(
                "put_index_template",
                "PUT /_index_template/t@",
                "{'index_patterns': ['new-@-*'], 'template': {'mappings': " + WIDE + "}}");
        add("put_search_pipeline", "PUT /_search/pipeline/t@", "{'description': '" + words(1_000) + "'}");
        addPlain("""
                synonyms.get_synonyms_sets    GET /_synonyms?size=1000
                synonyms.get_synonym          GET /_synonyms/set0?size=250000
                synonyms.get_synonym_rule     GET /_synonyms/set0/more
                ltr.list_featureset           GET /_ltr/own/_featureset?size=1000
                ltr.get_featureset            GET /_ltr/own/_featureset/set0
                ltr.list_model                GET /_ltr/own/_model?size=1000
                ltr.get_model                 GET /_ltr/own/_model/m0
                get_script                    GET /_scripts/t0
                get_template                  GET /_template
                get_index_template            GET /_index_template
                get_component_template        GET /_component_template
                get_search_pipeline           GET /_search/pipeline
                snapshot.create               PUT /_snapshot/bucket/s@?wait_for_completion=true
                snapshot.get                  GET /_snapshot/bucket/_all
                cat.snapshots                 GET /_cat/snapshots/bucket""");
        add(
                "snapshot.restore",
                "POST /_snapshot/bucket/s0/_restore",
                "{'indices': 'shop-0', 'rename_pattern': '.+', 'rename_replacement': 'made-back-@', 'include_global_state': true}");
        addPlain("""
                snapshot.delete               DELETE /_snapshot/bucket/s@
                synonyms.delete_synonym_rule  DELETE /_synonyms/set@/more
                synonyms.delete_synonym       DELETE /_synonyms/set@
                ltr.delete_model              DELETE /_ltr/own/_model/m@
                ltr.delete_featureset         DELETE /_ltr/own/_featureset/set@
                ltr.create_store              PUT /_ltr/own
                ltr.delete_store              DELETE /_ltr/own
                delete_script                 DELETE /_scripts/t@
                delete_template               DELETE /_template/t@
                delete_index_template         DELETE /_index_template/t@
                delete_component_template     DELETE /_component_template/t@
                delete_search_pipeline        DELETE /_search/pipeline/t@""");
    }

    private void addIndices() {
        add("indices.create", "PUT /made-@", "{'settings': {'number_of_replicas': 0}, 'mappings': " + WIDE + "}");
        add("indices.put_mapping", "PUT /made-@/_mapping", WIDE.replace("'keyword'", "'keyword', 'ignore_above': 99"));
        add("indices.put_settings", "PUT /made-*/_settings", "{'refresh_interval': '1@s'}");
        add(
                "indices.update_aliases",
                "POST /_aliases",
                "{'actions': [" + many(1_000, "{'add': {'index': 'made-@', 'alias': 'a@-#'}}") + "]}");
        add(
                "indices.put_alias",
                "PUT /made-0/_alias/filtered",
                "{'filter': {'terms': {'f0': [" + many(10_000, "'@-#'") + "]}}}");
        addPlain("""
                indices.get           GET /*
                indices.exists        HEAD /*
                indices.get_mapping   GET /_mapping
                indices.get_settings  GET /_settings?include_defaults=true
                indices.get_alias     GET /_alias
                cat.aliases           GET /_cat/aliases
                indices.delete_alias  DELETE /made-@/_alias/a@-*
                indices.close         POST /made-@/_close
                indices.open          POST /made-@/_open
                indices.history       GET /shop-@/_history
                indices.clone         POST /shop-@/_clone/made-clone-@""");
        add("indices.rewind", "POST /shop-@/_rewind/made-past-@", "{'to': 'now'}");
        add("indices.create", "PUT /made-pair-@", "{'settings': {'number_of_shards': 2, 'number_of_replicas': 0}}");
        add("indices.create", "PUT /made-one-@", "{'settings': {'number_of_shards': 1, 'number_of_replicas': 0}}");
        add("indices.split", "POST /made-one-@/_split/made-split-@", "{'settings': {'number_of_shards': 2}}");
        add("indices.shrink", "POST /made-pair-@/_shrink/made-shrunk-@", "{'settings': {'number_of_shards': 1}}");
        add("indices.rebuild", "POST /made-@/_rebuild/made-anew-@", "{'mappings': " + WIDE + "}");
        addPlain("""
                indices.rebuild_switch  POST /made-@/_rebuild/made-anew-@/_switch 409
                indices.delete          DELETE /made-back-@""");
    }

    /** These take no input of any size. */
    private void addLooks() {
        addPlain("""
                indices.stats                GET /_stats?level=shards
                cluster.health               GET /_cluster/health?level=shards
                cluster.status               GET /_cluster/status
                cluster.get_settings         GET /_cluster/settings
                cluster.reroute              POST /_cluster/reroute
                cluster.get_feature_level    GET /_cluster/feature_level
                status.page                  GET /_status
                info                         GET /
                metrics                      GET /_metrics
                nodes.info                   GET /_nodes
                nodes.stats                  GET /_nodes/stats
                nodes.drain                  DELETE /_nodes/node-1/_drain
                nodes.drain_progress         GET /_nodes/node-1/_drain
                tasks.list                   GET /_tasks?detailed=true
                tasks.get                    GET /_tasks/node-1:@ 404
                tasks.cancel                 POST /_tasks/node-1:@/_cancel 404
                tasks.rethrottle             POST /_reindex/node-1:@/_rethrottle?requests_per_second=1 404
                cat.shards                   GET /_cat/shards
                cat.segment_replication      GET /_cat/segment_replication
                cat.indices                  GET /_cat/indices
                cat.count                    GET /_cat/count/shop-*
                cat.tasks                    GET /_cat/tasks
                cat.nodes                    GET /_cat/nodes
                cat.cluster_manager          GET /_cat/cluster_manager
                cat.master                   GET /_cat/master
                cat.health                   GET /_cat/health
                snapshot.get_repository      GET /_snapshot
                security.authenticate        GET /_security/_authenticate
                security.get_routes          GET /_security/routes
                security.get_role            GET /_security/role
                security.get_api_key         GET /_security/api_key
                security.delete_role         DELETE /_security/role/r@ 400
                replication.status           GET /_plugins/_replication/shop-0/_status
                replication.rules            GET /_plugins/_replication/autofollow_stats""");
        // A large body is parsed before anything refuses it.
        for (String line : List.of(
                "cluster.put_settings PUT /_cluster/settings",
                "cluster.put_feature_level PUT /_cluster/feature_level",
                "snapshot.create_repository PUT /_snapshot/other",
                "security.create_api_key POST /_security/api_key",
                "security.invalidate_api_key DELETE /_security/api_key",
                "security.put_role PUT /_security/role/r@",
                "replication.start PUT /_plugins/_replication/followed/_start",
                "replication.pause POST /_plugins/_replication/shop-0/_pause",
                "replication.resume POST /_plugins/_replication/shop-0/_resume",
                "replication.promote POST /_plugins/_replication/shop-0/_promote",
                "replication.deletes POST /_plugins/_replication/shop-0/_deletes",
                "replication.add_rule POST /_plugins/_replication/_autofollow",
                "replication.remove_rule DELETE /_plugins/_replication/_autofollow")) {
            String[] parts = line.split(" ", 2);
            cases.add(new Case(parts[0], parts[1], "{'unknown': [" + "{},".repeat(200_000) + "{}]}", 400));
        }
    }
}
