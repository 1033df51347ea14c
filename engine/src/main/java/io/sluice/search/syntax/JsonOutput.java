package io.sluice.search.syntax;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.sluice.json.Json;
import io.sluice.memory.ClaimedOutput;
import io.sluice.memory.MemoryClaim;
import java.io.IOException;

/** JSON on its way into a byte array, which can take values that are JSON already. */
public final class JsonOutput {
    private static final SerializedString NOTHING = new SerializedString("");

    private final ClaimedOutput bytes;
    private final JsonGenerator json;

    /** For a text that its maker counts, or that cannot be large. */
    public JsonOutput(int expectedBytes) throws IOException {
        this(expectedBytes, MemoryClaim.uncounted());
    }

    public JsonOutput(long expectedBytes, MemoryClaim memory) throws IOException {
        this.bytes = new ClaimedOutput(memory, expectedBytes);
        this.json = Json.MAPPER.createGenerator(bytes);
    }

    public JsonGenerator json() {
        return json;
    }

    /** Copies a value without looking at it. */
    public void raw(byte[] value) throws IOException {
        // The empty value makes the generator write the comma or colon that is due.
        json.writeRawValue(NOTHING);
        json.flush();
        bytes.write(value);
    }

    /** NaN means no score, and is written as null. */
    public void score(String name, float score) throws IOException {
        if (Float.isNaN(score)) json.writeNullField(name);
        else json.writeNumberField(name, Scalars.finiteScore(score));
    }

    /** The value that has been written. Another may follow, which spares making a generator for each. */
    public byte[] takeValue() throws IOException {
        json.setRootValueSeparator(null).flush();
        return bytes.finish();
    }

    public byte[] finish() throws IOException {
        json.close();
        return bytes.finish();
    }
}
