package io.sluice.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Gives the tokens and the errors that a parser of {@link Json#MAPPER} would. Most documents are {@linkplain PlainTokens plain}, and
 * are read faster without one. For one thread.
 */
public final class JsonTokens implements Closeable {
    private final byte[] text;
    private @Nullable PlainTokens plain;
    private @Nullable JsonParser parser;
    private int taken;
    private JsonToken current = JsonToken.NOT_AVAILABLE;

    public JsonTokens(byte[] text) {
        this.text = text;
        this.plain = PlainTokens.of(text);
    }

    /** A parser at the current token. All later tokens come from it, so the caller may move it on. */
    public JsonParser parser() throws IOException {
        if (parser != null) return parser;
        JsonParser opened = Json.MAPPER.createParser(text);
        parser = opened;
        plain = null;
        for (int i = 0; i < taken; i++) opened.nextToken();
        return opened;
    }

    public boolean isUtf8() throws IOException {
        return plain != null || parser() instanceof UTF8StreamJsonParser;
    }

    /** Steps to the next token, and says whether the text has ended instead. */
    public boolean ends() throws IOException {
        return plain != null && taken == plain.size() ? true : parser().nextToken() == null;
    }

    /** The text must not have ended, unless it is malformed. */
    public JsonToken next() throws IOException {
        if (plain == null) return parser().nextToken();
        current = plain.kind(taken++);
        return current;
    }

    public JsonToken current() throws IOException {
        return plain == null ? parser().currentToken() : current;
    }

    /** Steps to an object's next name, or to its end and gives null. */
    public @Nullable String nextName() throws IOException {
        if (plain == null) return parser().nextFieldName();
        return next() == JsonToken.FIELD_NAME ? text() : null;
    }

    public String text() throws IOException {
        return plain == null ? parser().getText() : plain.text(taken - 1);
    }

    /** From the start of an object or an array, steps to its end. */
    public void skipChildren() throws IOException {
        if (plain == null) {
            parser().skipChildren();
            return;
        }
        for (int open = current.isStructStart() ? 1 : 0; open > 0; ) {
            JsonToken next = next();
            if (next.isStructStart()) open++;
            else if (next.isStructEnd()) open--;
        }
    }

    @Override
    public void close() throws IOException {
        if (parser != null) parser.close();
    }
}
