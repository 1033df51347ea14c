package io.sluice.index.reader;

import io.sluice.binary.CorruptDataException;
import io.sluice.index.amendment.Amendments;
import io.sluice.index.amendment.Row;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/** Reaches the position that a checkpoint describes from another of the same segment, reading only what is new. */
record Positions(Directory directory) {
    Position advance(Position from, ReaderState.Segment was, ReaderState.Segment next) throws IOException {
        return from.with(deletes(from.removed(), was, next), amendments(from, next));
    }

    /** The old deletes and the delta can add up to the stated count only if the old ones are all still deleted. */
    private Deletes deletes(Deletes from, ReaderState.Segment was, ReaderState.Segment next) throws IOException {
        if (was.sameDeletes(next)) return from;
        int maxDoc = from.maxDoc();
        int[] delta = DocIdGaps.decode(next.delta(), maxDoc);
        if (Objects.equals(was.bitmap(), next.bitmap())) {
            Deletes advanced = from.with(delta);
            if (advanced.count() == next.deletedCount()) return advanced;
        }
        var live =
                next.bitmap() == null ? DeleteBitmap.allLive(maxDoc) : DeleteBitmap.decode(read(next.bitmap()), maxDoc);
        for (int doc : delta) live.clear(doc);
        Deletes loaded = from.replacedBy(live);
        if (loaded.count() != next.deletedCount()) {
            throw new CorruptDataException(
                    next.name() + " has " + loaded.count() + " deletes, not " + next.deletedCount());
        }
        return loaded;
    }

    /**
     * Published checkpoints form one history, in which a segment gains only rows that are later than all that it has. So a
     * copy needs just the rows after its last, however many checkpoints and terms it has skipped.
     */
    private Amendments amendments(Position from, ReaderState.Segment next) throws IOException {
        ReaderState.Amended wanted = next.amended();
        Amendments amendments = from.amendments();
        if (amendments.lastSeqNo() > wanted.lastSeqNo()) amendments = amendments.none();
        long known = amendments.lastSeqNo();
        int maxDoc = from.deletes().maxDoc();
        for (ReaderState.RowFile file : wanted.files()) {
            if (file.throughSeqNo() > known)
                amendments = amendments.with(Row.decodeAfter(known, read(file.name()), maxDoc));
        }
        if (wanted.lastSeqNo() > known) amendments = amendments.with(Row.decodeAfter(known, wanted.recent(), maxDoc));
        if (amendments.count() != wanted.count() || amendments.lastSeqNo() != wanted.lastSeqNo()) {
            throw new CorruptDataException(next.name() + " has " + amendments.count() + " amendments through "
                    + amendments.lastSeqNo() + ", not " + wanted.count() + " through " + wanted.lastSeqNo());
        }
        return amendments;
    }

    private byte[] read(String name) throws IOException {
        try (IndexInput in = directory.openInput(name, IOContext.READONCE)) {
            byte[] file = new byte[Math.toIntExact(in.length())];
            in.readBytes(file, 0, file.length);
            return file;
        }
    }
}
