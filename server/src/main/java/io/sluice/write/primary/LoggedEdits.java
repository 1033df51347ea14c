package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.index.document.Amendment.Edit;
import java.util.List;

/**
 * One write's edits as the log holds them. As objects they take ten times the heap, so they are decoded one write at a time.
 *
 * @param nested whether each edit ends with the place of its nested object
 */
record LoggedEdits(byte[] bytes, boolean nested) {
    /** Release 0.2.0 did not note it. */
    private static final long UNKNOWN_SEQ_NO = -1;

    static LoggedEdits of(List<Edit> edits, long editedSeqNo) {
        boolean nested = edits.stream().anyMatch(Edit::isNested);
        Encoder out = new Encoder().list(edits, (edit, to) -> write(edit, to, nested));
        return new LoggedEdits(out.number(editedSeqNo + 1).toBytes(), nested);
    }

    List<Edit> decode() {
        return new Decoder(bytes).list(this::read);
    }

    /** That of the write that the edits were made to. No write has it if it is unknown. */
    long editedSeqNo() {
        Decoder in = new Decoder(bytes);
        in.list(this::read);
        return in.remaining() == 0 ? UNKNOWN_SEQ_NO : in.number() - 1;
    }

    private Edit read(Decoder in) {
        return new Edit(in.string(), in.number(), in.string(), in.flag(), nested ? in.count() - 1 : Edit.OF_THE_ROOT);
    }

    private static void write(Edit edit, Encoder out, boolean nested) {
        out.string(edit.field()).number(edit.value()).string(edit.json()).flag(edit.compacts());
        if (nested) out.number(edit.child() + 1L);
    }
}
