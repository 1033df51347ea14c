package io.sluice.warmup;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.common.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** Plays the script in rounds. The first two go through every step. For one thread. */
final class Rehearsal implements Closeable {
    private static final int BULKS = 8;
    private static final int OPERATIONS = 8;
    private static final int SEARCHES = 60;
    private static final int ROUNDS_IN_TERM = 4;

    private final Script script = new Script();
    private final Stage stage;
    private int writeRounds;

    /** The folder is for the rehearsal alone. It is emptied first, and deleted on closing. */
    Rehearsal(Path folder) throws IOException {
        stage = new Stage(folder);
    }

    /** About what one primary does between two refreshes, and now and then a takeover. */
    void write() throws IOException {
        for (int i = 0; i < BULKS; i++) {
            JsonNode answer = Json.parse(stage.send(script.bulk(OPERATIONS)));
            if (answer.path("errors").asBoolean())
                throw new IOException("a rehearsed write failed: " + answer.findPath("error"));
        }
        if (writeRounds++ % ROUNDS_IN_TERM == 1) stage.shard().failOver();
        else stage.shard().publish();
    }

    void search() {
        for (int i = 0; i < SEARCHES; i++) stage.send(script.search());
    }

    @Override
    public void close() throws IOException {
        stage.close();
    }
}
