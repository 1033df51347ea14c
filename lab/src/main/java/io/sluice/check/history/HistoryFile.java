package io.sluice.check.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Appends events to a file, from any thread. */
public final class HistoryFile implements Closeable {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

    static {
        MAPPER.registerModule(new SimpleModule().addDeserializer(String.class, new SharedStrings()));
        MAPPER.registerSubtypes(Event.class.getPermittedSubclasses());
        MAPPER.registerSubtypes(Event.Stored.class.getPermittedSubclasses());
    }

    /** A large run names each shard, writer and object thousands of times. */
    private static final class SharedStrings extends StringDeserializer {
        private static final long serialVersionUID = 1;

        @Override
        public String deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return super.deserialize(parser, context).intern();
        }
    }

    private final Writer out;

    public HistoryFile(Path file) throws IOException {
        out = Files.newBufferedWriter(file);
    }

    /** The time, as events hold it. */
    public static long now() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    /** Interleaves the members of the store by time. Each file keeps its own order, even if its clock stepped back. */
    public static List<Event> read(List<Path> files) throws IOException {
        record Placed(long latest, Event event) {}
        List<Placed> events = new ArrayList<>();
        for (Path file : files) {
            try (MappingIterator<Event> lines = MAPPER.readerFor(Event.class).readValues(file.toFile())) {
                long latest = Long.MIN_VALUE;
                for (Event event : lines.readAll()) {
                    if (event instanceof Event.Stored stored) latest = Math.max(latest, stored.time());
                    events.add(new Placed(latest, event));
                }
            }
        }
        return events.stream()
                .sorted(Comparator.comparingLong(Placed::latest))
                .map(Placed::event)
                .toList();
    }

    public void add(Event event) {
        try {
            out.write(MAPPER.writeValueAsString(event) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
