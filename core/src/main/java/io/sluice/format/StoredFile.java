package io.sluice.format;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.schema.Codec;
import io.sluice.shard.IndexFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** An index file and its place in the bucket. */
public record StoredFile(IndexFile file, String key, long offset) {
    public StoredFile {
        if (offset < 0 || offset + file.length() < 0)
            throw new CorruptDataException(file.name() + " cannot be at " + offset + " in " + key);
    }

    public Extent extent() {
        return new Extent(key, offset, file.length());
    }

    /** Writes each key once, since a segment's files share an object. */
    static final class FileList implements Codec<List<StoredFile>> {
        @Override
        public void write(List<StoredFile> files, Encoder out) {
            Map<String, Integer> keys = new LinkedHashMap<>();
            files.forEach(stored -> keys.putIfAbsent(stored.key, keys.size()));
            out.strings(keys.keySet()).list(files, (stored, _) -> {
                stored.file.writeTo(out);
                out.number(Objects.requireNonNull(keys.get(stored.key))).number(stored.offset);
            });
        }

        @Override
        public List<StoredFile> read(Decoder in) {
            String[] keys = in.strings().toArray(String[]::new);
            return in.list(_ -> new StoredFile(IndexFile.readFrom(in), in.choice(keys), in.number()));
        }
    }
}
