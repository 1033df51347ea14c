package io.sluice.warmup;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.security.Security;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Plays the script in rounds. The first two go through every step. For one thread. */
final class Rehearsal implements Closeable {
    private static final int BULKS = 8;
    private static final int OPERATIONS = 8;
    private static final int ROUNDS_IN_TERM = 4;

    private final WarmUpRequests script = new WarmUpRequests();
    private final ScratchNode scratchNode;
    private final @Nullable Security security;
    private @Nullable LoopbackNetwork network;
    private int writeRounds;

    /** The folder is for the rehearsal alone. It is emptied first, and deleted on closing. */
    Rehearsal(Path folder, @Nullable Security security) throws IOException {
        this.security = security;
        this.scratchNode = new ScratchNode(folder);
    }

    /** From now on, requests go through sockets as real ones do. */
    void useWire() throws IOException {
        if (network == null) network = new LoopbackNetwork(scratchNode, security);
    }

    /** About what one primary does between two refreshes, and now and then a takeover. */
    void write() throws IOException {
        for (int i = 0; i < BULKS; i++) {
            JsonNode answer = Json.parse(send(script.bulk(OPERATIONS)));
            if (answer.path("errors").asBoolean())
                throw new IOException("a rehearsed write failed: " + answer.findPath("error"));
        }
        if (writeRounds++ % ROUNDS_IN_TERM == 1) scratchNode.shard().failOver();
        else scratchNode.shard().publish();
    }

    void search(int times) {
        for (int i = 0; i < times; i++) send(script.search());
    }

    private byte[] send(WarmUpRequests.Request request) {
        return network == null ? scratchNode.send(request) : network.send(request);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(network, scratchNode);
    }
}
