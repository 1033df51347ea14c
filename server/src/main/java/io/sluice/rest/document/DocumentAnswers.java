package io.sluice.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.Token;
import io.sluice.json.Json;
import io.sluice.memory.ClaimedOutput;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestResponse;
import io.sluice.write.Revision;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The parts that answers about documents share. */
final class DocumentAnswers {
    private DocumentAnswers() {}

    /** Writes the fields of an object and returns the HTTP status. */
    @FunctionalInterface
    interface Fields {
        int writeTo(JsonGenerator out) throws IOException;
    }

    static RestResponse object(MemoryClaim memory, @Nullable Token token, Fields fields) {
        ClaimedOutput bytes = new ClaimedOutput(memory, 1024);
        int status = write(bytes, token, fields);
        return RestResponse.json(status, bytes.finish());
    }

    /** As {@link #object}, in half the memory and twice the time: it writes the fields once just to learn their length. */
    static RestResponse measuredObject(MemoryClaim memory, @Nullable Token token, Fields fields) {
        ByteCount length = new ByteCount();
        write(length, token, fields);
        memory.add(length.bytes);
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(length.bytes));
        return RestResponse.json(write(new ByteBufferBackedOutputStream(bytes), token, fields), bytes.array());
    }

    private static final class ByteCount extends OutputStream {
        private long bytes;

        @Override
        public void write(int value) {
            bytes++;
        }

        @Override
        public void write(byte[] values, int offset, int length) {
            bytes += length;
        }
    }

    private static int write(OutputStream bytes, @Nullable Token token, Fields fields) {
        try (JsonGenerator out = Json.MAPPER.createGenerator(bytes)) {
            out.writeStartObject();
            int status = fields.writeTo(out);
            if (token != null) out.writeStringField("token", token.toString());
            out.writeEndObject();
            return status;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The answer to a request for one document: its error if it has one, else the fields. */
    static RestResponse single(MemoryClaim memory, DocumentRequest request, @Nullable Token token, Fields fields) {
        SluiceException error = request.error();
        return error == null
                ? object(memory, token, fields)
                : RestResponse.json(error.status(), errorBody(request, error));
    }

    static ObjectNode errorBody(DocumentRequest request, SluiceException error) {
        ObjectNode body = Errors.body(error);
        request.locate((ObjectNode) body.at("/error"));
        request.locate((ObjectNode) body.at("/error/root_cause/0"));
        return body;
    }

    static void writeShards(JsonGenerator out, int count) throws IOException {
        out.writeObjectFieldStart("_shards");
        out.writeNumberField("total", count);
        out.writeNumberField("successful", count);
        out.writeNumberField("failed", 0);
        out.writeEndObject();
    }

    static void writeSeqNo(JsonGenerator out, Revision revision) throws IOException {
        if (revision.equals(Revision.NONE)) return;
        out.writeNumberField("_seq_no", revision.seqNo());
        out.writeNumberField("_primary_term", revision.term());
    }

    static void writeSource(JsonGenerator out, byte[] source) throws IOException {
        out.writeFieldName("_source");
        out.writeRawValue(new String(source, StandardCharsets.UTF_8));
    }
}
