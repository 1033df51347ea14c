package io.sluice.check.judge;

import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Change;
import io.sluice.check.history.Event.ServerError;
import io.sluice.error.SluiceException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Which failures a valid request may get. docs/use/documents.md and docs/reference/edge-cases.md list them. */
record FailureJudge(Verdict verdict) {
    private static final String UNAVAILABLE_SHARDS = "unavailable_shards_exception";
    private static final String NODE_NOT_CONNECTED = "node_not_connected_exception";
    private static final String NODE_PAUSED = "node_paused_exception";
    private static final String NODE_CLOSED = "node_closed_exception";
    private static final String GIVEN_UP = "request_given_up_exception";
    private static final Set<String> TYPES_OF_503 = Set.of(
            UNAVAILABLE_SHARDS,
            "no_shard_available_action_exception",
            "search_phase_execution_exception",
            "cluster_block_exception",
            "cluster_manager_not_discovered_exception",
            "process_cluster_event_timeout_exception",
            "blob_store_exception",
            "snapshot_exception",
            "snapshot_restore_exception",
            "alias_changed_exception",
            NODE_NOT_CONNECTED,
            NODE_CLOSED);
    private static final List<String> FATES_OF_A_WRITE = List.of("was not saved", "may have been saved");
    private static final Pattern WRITE =
            Pattern.compile("(PUT|POST|DELETE) (/[^/?]+)?/(_doc|_create|_update|_bulk)([/?].*)?");

    /** A write by itself that has an id, no script, and no condition but a strict external version. */
    private static final Pattern REPEATABLE_WRITE = Pattern.compile(
            "(PUT|POST|DELETE) /[^/?]+/_doc/[^/?]+([?](?!.*(if_seq_no|op_type=create|external_gte)).*)?");

    private static final String OVERTAKEN = "A later item has written its document";
    private static final String UNANSWERED = "the answer could not be made";
    private static final Pattern MAKES_A_TARGET =
            Pattern.compile("(PUT|POST) /[^/?]+/(_clone|_rewind|_rebuild|_split|_shrink)/[^/?]+([?].*)?");

    /** The load's other requests are safe to repeat, or ask for no refresh. */
    private static final Pattern STARTS_A_JOB = Pattern.compile("POST (/_reindex|/[^/?]+/_update_by_query)([?].*)?");

    /** No other 4xx is right, such as that the index does not exist, and no 500. */
    void judge(Call call) {
        verdict.check(Rule.DOCUMENTED_STATUS, isDocumented(call), call);
    }

    /** A write is held through the loss of a node, and then told what became of it. */
    void judgeWrite(Call call, Change change) {
        boolean unrepeatable = isUnrepeatable(call) && mayBeUnrepeatable(change, call.error());
        boolean tellsItsFate = (call.error().startsWith(UNAVAILABLE_SHARDS) || unrepeatable)
                ? FATES_OF_A_WRITE.stream().anyMatch(call.error()::contains)
                : !call.error().startsWith(NODE_NOT_CONNECTED);
        verdict.check(
                Rule.DOCUMENTED_STATUS,
                failedAfterSaving(call) || ((isDocumented(call) || unrepeatable) && tellsItsFate),
                call);
    }

    /** A pause may refuse a deletion by query or an admin's change, and no get, search or write of a document. */
    void judge(ServerError error) {
        Call call = error.call();
        boolean paused = call.status() == 503 && call.error().startsWith(NODE_PAUSED);
        boolean givenUp = call.status() == 503
                && call.error().startsWith(GIVEN_UP)
                && MAKES_A_TARGET.matcher(error.request()).matches();
        boolean unrepeatable = isUnrepeatable(call)
                && !REPEATABLE_WRITE.matcher(error.request()).matches();
        boolean saved = (failedAfterSaving(call) || unrepeatable)
                && WRITE.matcher(error.request()).matches();
        boolean leftOpen = call.status() == 500
                && call.error().startsWith(NODE_CLOSED)
                && STARTS_A_JOB.matcher(error.request()).matches();
        verdict.check(Rule.DOCUMENTED_STATUS, paused || givenUp || saved || leftOpen || isDocumented(call), error);
    }

    private static boolean failedAfterSaving(Call call) {
        return call.status() == 500 && call.error().startsWith(SluiceException.AFTER_SAVING);
    }

    private static boolean isUnrepeatable(Call call) {
        return call.status() == 500 && call.error().startsWith(SluiceException.UNREPEATABLE);
    }

    /** A write without a condition is unsafe to repeat only through its bulk: a later item overtook it, or the bulk failed whole. */
    private static boolean mayBeUnrepeatable(Change change, String error) {
        return change.action() == Action.CREATE
                || change.ifAt() != null
                || (change.externalVersion() == 0 && error.contains(OVERTAKEN))
                || error.contains(UNANSWERED);
    }

    private static boolean isDocumented(Call call) {
        return call.status() <= 0
                || call.status() == 429
                || (call.status() == 503 && TYPES_OF_503.contains(call.error().split(":", 2)[0]));
    }
}
