package io.sluice.rest.guard;

import static io.sluice.access.IndexPrivilege.CREATE_INDEX;
import static io.sluice.access.IndexPrivilege.DELETE_INDEX;
import static io.sluice.access.IndexPrivilege.MANAGE;
import static io.sluice.access.IndexPrivilege.READ;
import static io.sluice.access.IndexPrivilege.VIEW_INDEX_METADATA;
import static io.sluice.access.IndexPrivilege.WRITE;

import io.sluice.access.ClusterPrivilege;
import io.sluice.access.IndexPrivilege;
import io.sluice.rest.guard.Rule.Names;
import io.sluice.security.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What each route needs of a key or token, by the route's name. One that is not here is refused to all but admins, and fails {@code
 * AccessIT}.
 *
 * <p>The {@link Gate} refuses early by the names in a path. What counts is checked later: each lookup of {@code IndexResolver} takes the
 * request's scope, and {@code Effects} holds each change of the catalog to its rights.
 */
public final class RouteRules {
    private static final Map<String, Rule> RULES = new HashMap<>();

    /** Those that a writer may use, and that can delete many documents or stop a job. */
    private static final Set<String> ALSO_AUDITED =
            Set.of("delete_by_query", "update_by_query", "reindex", "tasks.cancel", "tasks.rethrottle");

    static {
        // They show nothing of any index, or only the sender's own work.
        add(new Rule(null, List.of(), Names.SINGLE), """
                info nodes.info security.authenticate
                tasks.list tasks.get tasks.cancel tasks.rethrottle cat.tasks""");

        indices(Names.NARROWED, """
                indices.get indices.exists indices.get_mapping indices.get_settings indices.get_alias indices.stats
                field_caps cluster.health cat.indices cat.aliases cat.count cat.shards cat.segment_replication
                """, VIEW_INDEX_METADATA);
        indices(Names.SINGLE, "indices.analyze indices.history", VIEW_INDEX_METADATA);

        indices(Names.NARROWED, """
                search count msearch validate_query mget mtermvectors search_template msearch_template rank_eval
                scroll clear_scroll create_pit delete_pit delete_all_pits get_all_pits""", READ);
        indices(Names.SINGLE, "get get_source explain termvectors", READ);

        indices(Names.NARROWED, "bulk refresh flush", WRITE);
        indices(Names.SINGLE, "index create update delete", WRITE);
        indices(Names.NARROWED, "update_by_query delete_by_query", READ, WRITE);
        // That is for its source. Its order carries the names that it may write to.
        indices(Names.NARROWED, "reindex", READ);

        indices(Names.SINGLE_WITH_ALIASES, "indices.create", CREATE_INDEX);
        indices(Names.WHOLE_PATTERNS, "indices.delete", DELETE_INDEX);
        indices(Names.NARROWED, """
                indices.put_mapping indices.put_settings indices.open indices.close forcemerge
                indices.update_aliases indices.put_alias indices.delete_alias""", MANAGE);
        indices(Names.SINGLE_WITH_ALIASES, """
                indices.clone indices.rewind indices.rebuild indices.rebuild_switch indices.split indices.shrink
                """, READ, WRITE, MANAGE);

        cluster(ClusterPrivilege.MANAGE_OWN_API_KEY, """
                security.create_api_key security.get_api_key security.invalidate_api_key""");

        cluster(ClusterPrivilege.MONITOR, """
                metrics status.page cluster.status cluster.get_settings cluster.get_feature_level
                nodes.stats nodes.drain_progress cat.nodes cat.health cat.cluster_manager cat.master
                snapshot.get snapshot.get_repository cat.snapshots
                get_script render_search_template get_search_pipeline get_index_template get_component_template get_template
                synonyms.get_synonym synonyms.get_synonym_rule synonyms.get_synonyms_sets
                ltr.get_featureset ltr.get_model ltr.list_featureset ltr.list_model replication.status replication.rules""");

        cluster(ClusterPrivilege.ALL, """
                cluster.put_settings cluster.put_feature_level cluster.reroute nodes.drain
                snapshot.create snapshot.delete snapshot.restore snapshot.create_repository
                put_script delete_script put_search_pipeline delete_search_pipeline
                put_index_template put_component_template put_template
                delete_index_template delete_component_template delete_template
                ltr.create_store ltr.delete_store ltr.put_featureset ltr.add_features ltr.create_model
                ltr.delete_featureset ltr.delete_model
                synonyms.put_synonym synonyms.delete_synonym synonyms.put_synonym_rule synonyms.delete_synonym_rule
                security.put_role security.get_role security.delete_role security.get_routes
                replication.start replication.pause replication.resume replication.promote
                replication.add_rule replication.remove_rule replication.deletes""");
    }

    private RouteRules() {}

    public static @Nullable Rule of(String route) {
        return RULES.get(route);
    }

    /** Whether every request of that route goes into the audit log. */
    public static boolean isAudited(String route, Role role, String method) {
        return role == Role.ADMIN ? !method.equals("GET") : ALSO_AUDITED.contains(route);
    }

    private static void indices(Names names, String routes, IndexPrivilege... needed) {
        add(new Rule(null, List.of(needed), names), routes);
    }

    private static void cluster(ClusterPrivilege needed, String routes) {
        // Whoever may look at the cluster may look at every index.
        add(
                new Rule(
                        needed,
                        needed == ClusterPrivilege.MONITOR ? List.of(VIEW_INDEX_METADATA) : List.of(),
                        Names.NARROWED),
                routes);
    }

    private static void add(Rule rule, String routes) {
        for (String route : routes.strip().split("\\s+", -1)) {
            if (RULES.put(route, rule) != null) throw new IllegalStateException("two rules for [" + route + "]");
        }
    }
}
