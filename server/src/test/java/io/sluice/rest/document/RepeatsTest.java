package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.FakeCatalog;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.route.WriteRouter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Plays a client that sends every 503 again, over all short requests and all ways in which they can be cut off. */
class RepeatsTest {
    private static final FakeCatalog CATALOG = new FakeCatalog(1, "{}");
    private static final Outcome IN_DOUBT = unavailable("the write may have been saved");
    private static final Outcome NOT_SAVED = unavailable("the write was not saved");
    private static final Outcome SAVED = new Outcome.Written(Outcome.Result.CREATED, new Revision(1, 1, 1), null);

    private static final String PLAIN = "{'index':{'_id':'x'}}\n{}";
    private static final String DELETE = "{'delete':{'_id':'x'}}";
    private static final String CREATE = "{'create':{'_id':'x'}}\n{}";
    private static final String VERSIONED = "{'index':{'_id':'x','version':5,'version_type':'external'}}\n{}";
    private static final String VERSIONED_DELETE = "{'delete':{'_id':'x','version':6,'version_type':'external'}}";
    private static final List<String> KINDS = List.of(
            PLAIN,
            DELETE,
            CREATE,
            VERSIONED,
            VERSIONED_DELETE,
            "{'index':{}}\n{}",
            "{'index':{'_id':'x','if_seq_no':0,'if_primary_term':1}}\n{}",
            "{'delete':{'_id':'x','if_seq_no':0,'if_primary_term':1}}",
            "{'index':{'_id':'x','version':7,'version_type':'external_gte'}}\n{}",
            "{'index':{'_id':'x','version':7,'version_type':'external_initial'}}\n{}",
            "{'update':{'_id':'x'}}\n{'script':'ctx._source.n++','upsert':{}}");

    /** A shard in which a document is the positions of the items that made it. */
    private static final class Shard {
        final Map<String, Document> documents = new HashMap<>();
        final Map<String, String> contents = new HashMap<>();
        long seqNo;

        Shard(boolean hasDocument) {
            if (!hasDocument) return;
            documents.put("x", new Document("x", new Revision(1, 0, 1), null, new byte[0]));
            contents.put("x", "old");
        }

        boolean apply(WriteRequest write, int position) {
            Operation operation = Objects.requireNonNull(write.item).operation();
            Document old = documents.get(operation.id());
            if (!operation.condition().allows(old)) return false;
            boolean deletes = operation.action() instanceof Operation.Delete;
            Revision revision = new Revision(operation.condition().versionAfter(old), ++seqNo, 1);
            documents.put(operation.id(), new Document(operation.id(), revision, null, deletes ? null : new byte[0]));
            if (deletes) contents.remove(operation.id());
            else if (operation.action() instanceof Operation.Scripted)
                contents.merge(operation.id(), "+" + position, String::concat);
            else contents.put(operation.id(), "" + position);
            return true;
        }

        List<String> contents() {
            return contents.values().stream().sorted().toList();
        }
    }

    private static Outcome unavailable(String reason) {
        return new Outcome.Failed(new SluiceException(503, "unavailable_shards_exception", reason));
    }

    private static List<WriteRequest> bulk(List<String> items, @Nullable Outcome... outcomes) {
        List<WriteRequest> writes = BulkParser.parse(Operations.json(String.join("\n", items)), verb -> {
            WriteRequest write = new WriteRequest(verb, MemoryClaim.uncounted());
            write.index = "items";
            return write;
        });
        for (int i = 0; i < writes.size(); i++) {
            WriteRequest write = writes.get(i);
            write.item = WriteRouter.Item.of(CATALOG.index(), write.operation(write.id, null, CATALOG.current()));
            if (i < outcomes.length) write.outcome = outcomes[i];
        }
        return writes;
    }

    private static List<List<String>> requestsOf(int length) {
        if (length == 0) return List.of(List.of());
        List<List<String>> all = new ArrayList<>();
        for (List<String> start : requestsOf(length - 1)) {
            for (String kind : KINDS) {
                all.add(new ArrayList<>(start));
                all.getLast().add(kind);
            }
        }
        return all;
    }

    @Test
    void whateverGetsA503CanBeSentAgainUnseen() {
        int repeated = 0;
        for (int length = 1; length <= 3; length++) {
            for (List<String> request : requestsOf(length)) {
                for (int answered = 0; answered < length; answered++) {
                    for (int applied = answered; applied <= length; applied++) {
                        if (isRepeated(request, answered, applied, false)) repeated++;
                        if (isRepeated(request, answered, applied, true)) repeated++;
                    }
                }
            }
        }
        assertThat(repeated).isGreaterThan(1_000);
    }

    /** The first try applies some items, and gets the answers of fewer. */
    private static boolean isRepeated(List<String> request, int answered, int applied, boolean hasDocument) {
        Shard shard = new Shard(hasDocument);
        List<WriteRequest> first = bulk(request);
        boolean[] saved = new boolean[request.size()];
        for (int i = 0; i < saved.length; i++) {
            saved[i] = i < applied && shard.apply(first.get(i), i);
            first.get(i).outcome =
                    i >= applied ? NOT_SAVED : i >= answered ? IN_DOUBT : saved[i] ? SAVED : new Outcome.Conflict(null);
        }
        if (saved.length == 1) Repeats.guardAlone(first.getFirst());
        boolean gets503 = saved.length == 1 ? first.getFirst().isUnavailable() : Repeats.failureOfWhole(first) != null;
        if (!gets503) return false;

        Shard undisturbed = new Shard(hasDocument);
        List<WriteRequest> second = bulk(request);
        String story = request.stream().collect(Collectors.joining("\n", "", "\n")) + applied + " applied";
        for (int i = 0; i < saved.length; i++) {
            undisturbed.apply(second.get(i), i);
            boolean isToldOfConflict = !shard.apply(second.get(i), i);
            if (saved[i] && !request.get(i).matches("(?s).*'external(_gte)?'.*"))
                assertThat(isToldOfConflict).as(story).isFalse();
        }
        assertThat(shard.contents()).as(story).isEqualTo(undisturbed.contents());
        return true;
    }

    @Test
    void aVersionedBulkFailsAsAWholeThoughSomeOfItWasSaved() {
        assertThat(failureOfHalfSaved("7d", VERSIONED, VERSIONED_DELETE))
                .extracting("status")
                .isEqualTo(503);
        assertThat(failureOfHalfSaved("7d", PLAIN, DELETE)).isNull();
    }

    @Test
    void butNotIfARetryCouldOutlastADeleteOrReplaceTheSameVersion() {
        assertThat(failureOfHalfSaved("60s", VERSIONED, VERSIONED_DELETE)).isNull();
        assertThat(failureOfHalfSaved("7d", VERSIONED.replace("external", "external_gte"), VERSIONED_DELETE))
                .isNull();
    }

    private static @Nullable SluiceException failureOfHalfSaved(String keepDeletes, String... items) {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        catalog.replaceSettings("{\"gc_deletes\": \"" + keepDeletes + "\"}");
        List<WriteRequest> writes = bulk(List.of(items), SAVED, IN_DOUBT);
        for (WriteRequest write : writes)
            write.item = WriteRouter.Item.of(
                    catalog.index(), Objects.requireNonNull(write.item).operation());
        return Repeats.failureOfWhole(writes);
    }

    @Test
    void aConditionalWriteKeepsIts503IfItWasNotSaved() {
        assertThat(Repeats.failureOfWhole(bulk(List.of(CREATE), NOT_SAVED))).isNotNull();
        assertThat(statusAlone(CREATE, NOT_SAVED)).isEqualTo(503);
        assertThat(statusAlone(PLAIN, IN_DOUBT)).isEqualTo(503);
        assertThat(statusAlone(CREATE, IN_DOUBT)).isEqualTo(500);
        assertThat(Repeats.unanswered(bulk(List.of(CREATE), IN_DOUBT), SluiceException.rejected("no room"))
                        .status())
                .isEqualTo(500);
    }

    private static int statusAlone(String item, Outcome outcome) {
        WriteRequest write = bulk(List.of(item), outcome).getFirst();
        Repeats.guardAlone(write);
        return write.error().status();
    }

    @Test
    void anItemIsNotInvitedBackOverALaterOne() {
        List<WriteRequest> writes = bulk(List.of(CREATE, DELETE, PLAIN), NOT_SAVED, SAVED, NOT_SAVED);
        BulkOrder.guardOvertaken(writes);
        assertThat(writes).map(WriteRequest::isUnavailable).containsExactly(false, false, true);
    }
}
