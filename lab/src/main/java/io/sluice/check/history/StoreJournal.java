package io.sluice.check.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import io.sluice.binary.Decoder;
import io.sluice.check.history.Event.Entry;
import io.sluice.check.history.Event.Logged;
import io.sluice.id.CheckpointId;
import io.sluice.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Turns the store's journal into events, decoding objects as docs/internals/stored-formats.md and write-formats.md say. */
public final class StoreJournal {
    private static final int ENVELOPE_BYTES = 4;
    private static final int FORMAT = 7;
    private static final int KIND_DELETED = 0;
    private static final int KIND_MARKER = 5;
    private static final int LARGEST_MANIFEST_BYTES = 1 << 20;

    private record Pointer(CheckpointId checkpoint, Event.Place manifest) {}

    private record Ending(long length, long checksum) {}

    private final Consumer<Event> events;
    private final boolean deletesBodies;
    private final Map<String, JsonNode> bundles = new HashMap<>();
    private final Map<String, Ending> endings = new HashMap<>();
    private final Set<Pointer> seen = new HashSet<>();
    private final ByteArrayOutputStream unfinishedLine = new ByteArrayOutputStream();

    /** @param deletesBodies whether to delete each kept body once no later line can need it */
    public StoreJournal(Consumer<Event> events, boolean deletesBodies) {
        this.events = events;
        this.deletesBodies = deletesBodies;
    }

    /** Takes a journal written with {@code --journal-bodies}. */
    public static List<Event> read(Path journal) throws IOException {
        List<Event> events = new ArrayList<>();
        try (InputStream in = Files.newInputStream(journal)) {
            new StoreJournal(events::add, false).readOn(in);
        }
        return events;
    }

    /** Reads to the present end. The store may be in the middle of the last line, which the next call completes. */
    public void readOn(InputStream journal) throws IOException {
        byte[] chunk = new byte[1 << 16];
        for (int count; (count = journal.read(chunk)) > 0; ) {
            int start = 0;
            for (int at = 0; at < count; at++) {
                if (chunk[at] != '\n') continue;
                unfinishedLine.write(chunk, start, at - start);
                JsonNode line = Json.MAPPER.readTree(unfinishedLine.toByteArray());
                unfinishedLine.reset();
                start = at + 1;
                if (line.path("outcome").asText().equals("applied")) add(line);
            }
            unfinishedLine.write(chunk, start, count - start);
        }
    }

    private void add(JsonNode line) throws IOException {
        long time = line.path("timeMs").asLong() * 1000;
        String key = line.path("key").asText();
        String[] parts = key.split("/", -1);
        if (line.path("op").asText().equals("delete")) {
            events.accept(new Event.Delete(time, key, line.path("client").asText()));
            discard(bundles.remove(key));
            return;
        }
        switch (parts.length < 3 ? "" : parts[2]) {
            case "head" -> addHead(time, key, open(line, 'H'));
            case "owner" -> addOwner(time, key, parts[1], open(line, 'O'));
            case "log" -> {
                Decoder in = open(line, 'L');
                boolean seal = in.flag();
                var _ = seal ? 0 : in.number(); // stored below
                var _ = in.number(); // place
                int plainLength = in.count();
                Decoder records = plainLength == 0 ? in : new Decoder(Zstd.decompress(in.bytes(), plainLength));
                events.accept(new Event.Slot(
                        time, key, parts[1], Long.parseLong(parts[3]), seal, records.list(StoreJournal::logged)));
            }
            default -> {
                discard(bundles.put(key, line));
                events.accept(new Event.Put(time, key));
                if (key.contains("/segments/")) addLastManifest(key, line);
                return;
            }
        }
        discard(line);
    }

    private void discard(@Nullable JsonNode line) throws IOException {
        if (line == null || !deletesBodies) return;
        for (JsonNode name : line.path("bodyFiles")) Files.deleteIfExists(Path.of(name.asText()));
    }

    /** A quiet shard's manifest ends an object of its own. The head that names it may be on another member of the store. */
    private void addLastManifest(String key, JsonNode line) throws IOException {
        long length = line.path("length").asLong();
        int tailLength = (int) Math.min(length, LARGEST_MANIFEST_BYTES);
        byte[] tail = body(line, length - tailLength, tailLength);
        requireSameEnding(key, length, tail);
        for (int from = tailLength - ENVELOPE_BYTES - Integer.BYTES; from >= 0; from--) {
            if (!isObject(tail, from, 'M')) continue;
            Event.Place place = new Event.Place(key, length - tailLength + from, tailLength - from);
            addManifest(place, Arrays.copyOfRange(tail, from, tailLength));
            return;
        }
    }

    /** That manifest's event has no time, so it must hold for every version of the object. */
    private void requireSameEnding(String key, long length, byte[] tail) {
        // Not CRC-32C, which gives one value for all envelopes of a length, since they end with their own.
        CRC32 checksum = new CRC32();
        checksum.update(tail);
        Ending ending = new Ending(length, checksum.getValue());
        if (!endings.computeIfAbsent(key, _ -> ending).equals(ending))
            throw new IllegalStateException(key + " was written again with other bytes");
    }

    private void addOwner(long time, String key, String shard, Decoder in) {
        long term = in.number();
        String writer = in.string();
        CheckpointId base = in.flag() ? pointer(in).checkpoint() : CheckpointId.NONE;
        events.accept(new Event.Owner(time, key, shard, term, writer, base));
    }

    private void addHead(long time, String key, Decoder in) throws IOException {
        String writer = in.string();
        long counter = in.number();
        boolean sealed = in.flag();
        var _ = in.number(); // log start
        var _ = in.number(); // log end
        List<Entry> entries = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            String shard = shard(in);
            Pointer pointer = pointer(in);
            boolean released = in.flag();
            var _ = in.flag(); // settled
            entries.add(new Entry(shard, pointer.checkpoint(), pointer.manifest(), released, in.strings()));
            var _ = in.strings(); // leaving
            var _ = in.list(StoreJournal::keysOfFiles); // merges to fetch ahead
            skipTaggedFields(in);
            if (seen.add(pointer)) addManifest(pointer.manifest());
        }
        List<Event.Forfeit> forfeits = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            forfeits.add(new Event.Forfeit(shard(in), in.number()));
            if (in.flag()) {
                var _ = in.string(); // the log's writer
                var _ = in.number(); // its first slot
                var _ = in.number(); // its end
                skipTaggedFields(in);
            }
            skipTaggedFields(in);
        }
        events.accept(new Event.Head(time, key, writer, counter, sealed, entries, forfeits));
    }

    /** A manifest that was never stored gives no event, which the judge notices. */
    private void addManifest(Event.Place place) throws IOException {
        JsonNode bundle = bundles.get(place.key());
        if (bundle != null) addManifest(place, body(bundle, place.offset(), place.length()));
    }

    private void addManifest(Event.Place place, byte[] manifest) {
        Decoder in = open(manifest, 'M', place.key());
        if (manifest[ENVELOPE_BYTES] == 0) {
            var _ = in.number(); // says that it is packed
            int plainLength = in.count();
            in = new Decoder(Zstd.decompress(in.bytes(), plainLength));
        }
        String shard = shard(in);
        CheckpointId checkpoint = new CheckpointId(in.number(), in.number());
        SortedSet<String> keys = new TreeSet<>(keysOfFiles(in));
        keys.add(place.key());
        var _ = in.bytes(); // reader state
        var _ = in.bytes(); // writer state
        events.accept(new Event.Manifest(shard, checkpoint, place, in.number() - 1, List.copyOf(keys)));
    }

    private static Logged logged(Decoder slot) {
        String shard = shard(slot);
        long first = slot.number();
        boolean stamped = first == 0;
        long term = stamped ? slot.number() : first;
        Decoder in = new Decoder(slot.bytes());
        var _ = stamped ? slot.number() : 0; // stamp

        if (in.number() != FORMAT)
            throw new IllegalStateException("a log record of " + shard + " has an unknown format");
        var _ = in.number(); // record
        var _ = in.number(); // mapping version
        var _ = in.fixedLong(); // its tag
        var _ = in.fixedLong(); // sender
        var _ = in.number(); // batch
        var _ = in.number(); // mark
        var _ = in.bytes(); // receipt
        return new Logged(shard, term, in.list(StoreJournal::seqNoOfDocument));
    }

    private static long seqNoOfDocument(Decoder in) {
        var _ = in.string(); // id
        var _ = in.number(); // version
        long seqNo = in.number();
        var _ = in.number(); // term
        var _ = in.optionalString(); // routing
        long kind = in.number();
        if (kind == KIND_MARKER) {
            var _ = in.number(); // its scope
            var _ = in.optional(_ -> List.of(in.number(), in.number(), in.number())); // where it was carried from
        } else if (kind != KIND_DELETED) {
            var _ = in.bytes(); // source or edits
        }
        return seqNo;
    }

    private static void skipTaggedFields(Decoder in) {
        var _ = in.bytes();
    }

    private static List<String> keysOfFiles(Decoder in) {
        List<String> keys = in.strings();
        return in.list(file -> {
            var _ = file.string(); // name
            var _ = file.number(); // length
            var _ = file.fixedInt(); // checksum
            String key = keys.get(file.count());
            var _ = file.number(); // offset
            return key;
        });
    }

    private static String shard(Decoder in) {
        return in.string() + "." + in.number();
    }

    private static Pointer pointer(Decoder in) {
        CheckpointId checkpoint = new CheckpointId(in.number(), in.number());
        String key = in.string();
        long end = in.number() + in.number();
        skipTaggedFields(in); // of the slice
        int manifestLength = in.count();
        skipTaggedFields(in);
        return new Pointer(checkpoint, new Event.Place(key, end - manifestLength, manifestLength));
    }

    private static Decoder open(JsonNode line, char kind) throws IOException {
        return open(
                body(line, 0, line.path("length").asInt()),
                kind,
                line.path("key").asText());
    }

    private static Decoder open(byte[] object, char kind, String key) {
        if (!isObject(object, 0, kind))
            throw new IllegalStateException(key + " does not hold a valid object of kind " + kind);
        return new Decoder(object, ENVELOPE_BYTES, object.length - Integer.BYTES - ENVELOPE_BYTES);
    }

    /** Whether the bytes from there on are an envelope of that kind, with the right checksum. */
    private static boolean isObject(byte[] bytes, int from, char kind) {
        if (bytes[from] != 'S' || bytes[from + 1] != 'L' || bytes[from + 2] != kind || bytes[from + 3] != FORMAT)
            return false;
        int end = bytes.length - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, from, end - from);
        return ByteBuffer.wrap(bytes).getInt(end) == (int) checksum.getValue();
    }

    private static byte[] body(JsonNode line, long offset, int length) throws IOException {
        if (line.hasNonNull("body")) {
            return Arrays.copyOfRange(
                    Base64.getDecoder().decode(line.path("body").asText()), (int) offset, (int) offset + length);
        }
        if (!line.hasNonNull("bodyFiles")) throw new IllegalStateException("the store must run with --journal-bodies");
        ByteArrayOutputStream body = new ByteArrayOutputStream(length);
        long skip = offset;
        for (JsonNode name : line.path("bodyFiles")) {
            Path file = Path.of(name.asText());
            long skipped = Math.min(skip, Files.size(file));
            skip -= skipped;
            try (InputStream in = Files.newInputStream(file)) {
                in.skipNBytes(skipped);
                body.write(in.readNBytes(length - body.size()));
            }
        }
        return body.toByteArray();
    }
}
