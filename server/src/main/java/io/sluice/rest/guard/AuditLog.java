package io.sluice.rest.guard;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;

/** A node's audit log, as JSON lines. Refusals have files of their own, so that a flood of them cannot push out what was done. */
public final class AuditLog implements AutoCloseable {
    private static final long CHANGES_FILE_BYTES = 16 << 20;
    private static final long REFUSALS_FILE_BYTES = 8 << 20;

    /** Every byte is then printable ASCII, so no reader can take a user's text for the end of a line or a terminal's command. */
    private static final ObjectWriter ASCII = Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

    private final String node;
    private final AuditFile changes;
    private final AuditFile refusals;

    AuditLog(String node, Path folder) {
        this.node = node;

        changes = new AuditFile(folder.resolve("changes.jsonl"), CHANGES_FILE_BYTES, this::loss);
        refusals = new AuditFile(folder.resolve("refusals.jsonl"), REFUSALS_FILE_BYTES, this::loss);
    }

    void addChange(String event, ObjectNode facts) {
        changes.add(AuditSender.of(facts), line(event, facts));
    }

    void addRefusal(String event, ObjectNode facts) {
        refusals.add(AuditSender.of(facts), line(event, facts));
    }

    private byte[] loss(long lines) {
        return line("lines_lost", Json.object().put("count", lines));
    }

    private byte[] line(String event, ObjectNode facts) {
        ObjectNode line = Json.object()
                .put("time", Instant.ofEpochMilli(System.currentTimeMillis()).toString())
                .put("node", node)
                .put("event", event);
        try {
            return (ASCII.writeValueAsString(line.setAll(facts)) + "\n").getBytes(StandardCharsets.US_ASCII);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        changes.close();
        refusals.close();
    }
}
