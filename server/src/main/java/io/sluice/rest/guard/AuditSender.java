package io.sluice.rest.guard;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;

/**
 * Whose share of the audit log a line takes.
 *
 * @param family who has made its key, or else the user. So a team gains no room by making keys
 */
record AuditSender(String family, String user) {
    static AuditSender of(JsonNode line) {
        String user = line.path("user").asText();
        return new AuditSender(line.path("key_maker").asText(user), user);
    }

    static AuditSender of(byte[] line) {
        try {
            return of(Json.parse(line));
        } catch (SluiceException _) {
            // A crash has torn it.
            return new AuditSender("", "");
        }
    }
}
