package io.sluice.teststore.disk;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step in the change log. A path is "bucket/key". */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Change.Identity.class, name = "identity"),
    @JsonSubTypes.Type(value = Change.Put.class, name = "put"),
    @JsonSubTypes.Type(value = Change.Delete.class, name = "delete"),
    @JsonSubTypes.Type(value = Change.StartUpload.class, name = "startUpload"),
    @JsonSubTypes.Type(value = Change.PutPart.class, name = "putPart"),
    @JsonSubTypes.Type(value = Change.AbortUpload.class, name = "abortUpload"),
    @JsonSubTypes.Type(value = Change.JournalEnd.class, name = "journalEnd")
})
public sealed interface Change {
    /** The log's first entry. */
    record Identity(int formatVersion, String partition) implements Change {}

    record Put(String path, StoredObject object, @Nullable String completedUploadId) implements Change {}

    record Delete(String path) implements Change {}

    record StartUpload(String id, String path, long startedMs, Map<String, String> headers) implements Change {}

    record PutPart(String uploadId, int number, DataFile file) implements Change {}

    record AbortUpload(String id) implements Change {}

    /** How much of the journal describes committed writes. */
    record JournalEnd(String file, long length, long lines) implements Change {}
}
