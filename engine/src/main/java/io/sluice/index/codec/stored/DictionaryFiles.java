package io.sluice.index.codec.stored;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * Dictionaries that lie beside the segments which use them, since a copy in each would be larger than a flush. Lucene knows
 * nothing of these files, so whoever keeps or ships a segment must do the same with {@link #usedBy}.
 */
public final class DictionaryFiles {
    public static final String SUFFIX = ".dict";

    private static final String ATTRIBUTE = "Sluice.dictionary";
    /** By file name, which is random and so is never that of other bytes in any shard. */
    private static final Cache<String, Dictionary> IN_USE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private DictionaryFiles() {}

    /** None or one. */
    public static List<String> usedBy(SegmentInfo segment) {
        String name = segment.getAttribute(ATTRIBUTE);
        return name == null ? List.of() : List.of(name);
    }

    static String write(Dictionary dictionary, Directory directory) throws IOException {
        String name = HexFormat.of().formatHex(StringHelper.randomId()) + SUFFIX;
        try (IndexOutput out = directory.createOutput(name, IOContext.DEFAULT)) {
            out.writeBytes(dictionary.bytes, dictionary.bytes.length);
            CodecUtil.writeFooter(out);
        }
        IN_USE.put(name, dictionary);
        return name;
    }

    static void name(String file, SegmentInfo segment) {
        segment.putAttribute(ATTRIBUTE, file);
    }

    static @Nullable Dictionary open(SegmentInfo segment) throws IOException {
        String name = segment.getAttribute(ATTRIBUTE);
        if (name == null) return null;
        Dictionary known = IN_USE.getIfPresent(name);
        if (known != null) return known;
        try (IndexInput in = segment.dir.openInput(name, IOContext.READONCE)) {
            CodecUtil.checksumEntireFile(in);
            byte[] bytes = new byte[Math.toIntExact(in.length() - CodecUtil.footerLength())];
            in.readBytes(bytes, 0, bytes.length);
            return IN_USE.get(name, _ -> Dictionary.of(bytes));
        }
    }
}
