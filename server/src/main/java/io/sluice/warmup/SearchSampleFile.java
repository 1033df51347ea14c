package io.sluice.warmup;

import io.sluice.binary.Crc32c;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.schema.Records;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a {@link SearchSample} over a restart. It is only a cache, so nothing here fails. Any thread may call it. */
final class SearchSampleFile {
    private static final Logger LOG = LoggerFactory.getLogger(SearchSampleFile.class);

    private final Path path;
    private int savedHash = List.of().hashCode();

    SearchSampleFile(Path path) {
        this.path = path;
    }

    /** It deletes the file, so that a search which ends this run of the node does not end the next. */
    synchronized List<PastSearch> take() {
        if (!Files.exists(path)) return List.of();
        try {
            Decoder file = new Decoder(Files.readAllBytes(path));
            Files.delete(path);
            byte[] content = file.bytes();
            if (file.fixedInt() != Crc32c.of(content)) throw new IOException("its checksum is wrong");
            return new Decoder(content)
                    .readFormat("the sample of searches")
                    .list(in -> Records.read(in, PastSearch.class));
        } catch (IOException | RuntimeException e) {
            LOG.info("starting without the searches in {}: {}", path, e.toString());
            return List.of();
        }
    }

    synchronized void save(List<PastSearch> searches) {
        if (searches.hashCode() == savedHash) return;
        byte[] content = new Encoder().format().list(searches, Records::write).toBytes();
        Path next = path.resolveSibling(path.getFileName() + ".new");
        try {
            Files.write(
                    next,
                    new Encoder().bytes(content).fixedInt(Crc32c.of(content)).toBytes());
            Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
            savedHash = searches.hashCode();
        } catch (IOException e) {
            LOG.debug("cannot save {}", path, e);
        }
    }
}
