package io.sluice.index.codec;

import io.sluice.index.codec.checked.SealedBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.IndexInput;

/** Where a part lies in its segment's file, checksums included. */
public record PartPlace(String extension, long start, long end) {
    /**
     * Those of the file that ends in these bytes, in its order. There are none unless the bytes show that it was written with that
     * checksum, and in the form in which every read is checked.
     */
    public static List<PartPlace> allIn(byte[] end, int crc32c) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(end).order(ByteOrder.LITTLE_ENDIAN);
        try (IndexInput in = new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(bytes)), "a segment's end")) {
            if (!BodyChecksum.wasWrittenWith(in, crc32c)) return List.of();
            return Contents.readFrom(in).parts().entrySet().stream()
                    .filter(part -> !part.getValue().isDescription())
                    .map(part -> of(part.getKey(), part.getValue()))
                    .sorted(Comparator.comparingLong(PartPlace::start))
                    .toList();
        }
    }

    private static PartPlace of(String name, Contents.Part part) {
        long stored = OneFileFormat.checksItself(name) ? part.length() : SealedBlocks.sealedLength(part.length());
        return new PartPlace(String.valueOf(IndexFileNames.getExtension(name)), part.start(), part.start() + stored);
    }
}
