package io.sluice.search.syntax;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** JSON on its way into a byte array, which can take values that are JSON already. */
public final class JsonOutput {
    private final ByteArrayOutputStream bytes;
    private final JsonGenerator json;

    public JsonOutput(int expectedBytes) throws IOException {
        this.bytes = new ByteArrayOutputStream(expectedBytes);
        this.json = Json.MAPPER.createGenerator(bytes);
    }

    public JsonGenerator json() {
        return json;
    }

    /** Copies a value without looking at it. */
    public void raw(byte[] value) throws IOException {
        // The empty value makes the generator write the comma or colon that is due.
        json.writeRawValue("");
        json.flush();
        bytes.writeBytes(value);
    }

    /** NaN means no score, and is written as null. */
    public void score(String name, float score) throws IOException {
        if (Float.isNaN(score)) json.writeNullField(name);
        else json.writeNumberField(name, Scalars.finiteScore(score));
    }

    public byte[] finish() throws IOException {
        json.close();
        return bytes.toByteArray();
    }
}
