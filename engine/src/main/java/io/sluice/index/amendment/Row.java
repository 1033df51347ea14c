package io.sluice.index.amendment;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.index.document.Amendment;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;

/**
 * All that has been amended in one document of a segment, encoded. Its fields go by their numbers in that segment. The edits of a
 * nested object are in the row of its own document, and its root's row says how far back to look for such rows.
 */
public record Row(int doc, long seqNo, byte[] bytes) {
    private static final int VERSION = 1;
    private static final int COMPACTS = 1;
    /** Most whole numbers are written the one obvious way, and need no text. */
    private static final int HAS_TEXT = 2;

    private static final int FLAG_BITS = 2;

    /** In the place of the primary term, it says that the row's link and then the term follow. */
    private static final int LINKED = 0;

    /** Hears of a row's values without the cost of their texts. */
    interface Values {
        void accept(int field, long value);
    }

    /** @param reach for a root, how many documents before it may have rows of its nested objects */
    static Row of(int doc, Amendment amendment, int reach, FieldInfos fields) {
        int child = amendment.edits().isEmpty()
                ? Amendment.Edit.OF_THE_ROOT
                : amendment.edits().getFirst().child();
        long link = child >= 0 ? 2L * child + 1 : 2L * reach;
        Encoder out = new Encoder().number(amendment.version());
        if (link != 0 || amendment.primaryTerm() == LINKED) out.number(LINKED).number(link);
        out.number(amendment.primaryTerm());
        for (Amendment.Edit edit : amendment.edits()) {
            FieldInfo field = fields.fieldInfo(edit.field());
            if (field == null) throw new IllegalStateException("an amended document has no [" + edit.field() + "]");
            boolean hasText = !edit.json().equals(Long.toString(edit.value()));
            out.number((long) field.number << FLAG_BITS | (hasText ? HAS_TEXT : 0) | (edit.compacts() ? COMPACTS : 0));
            out.number(edit.value());
            if (hasText) out.string(edit.json());
        }
        return new Row(doc, amendment.seqNo(), out.toBytes());
    }

    /** A nested object's place in its list, doubled and one more, or a root's reach, doubled. */
    private long link() {
        Decoder in = new Decoder(bytes);
        in.number();
        return in.number() == LINKED ? in.number() : 0;
    }

    public boolean isNested() {
        return link() % 2 == 1;
    }

    int reach() {
        long link = link();
        return link % 2 == 0 ? (int) (link / 2) : 0;
    }

    Amendment decode(FieldInfos fields) {
        Decoder in = new Decoder(bytes);
        long version = in.number();
        long term = in.number();
        long link = term == LINKED ? in.number() : 0;
        if (term == LINKED) term = in.number();
        int child = link % 2 == 1 ? (int) (link / 2) : Amendment.Edit.OF_THE_ROOT;
        List<Amendment.Edit> edits = new ArrayList<>(4);
        while (in.remaining() > 0) {
            int tag = in.count();
            long value = in.number();
            String json = (tag & HAS_TEXT) != 0 ? in.string() : Long.toString(value);
            edits.add(new Amendment.Edit(nameOf(tag >>> FLAG_BITS, fields), value, json, (tag & COMPACTS) != 0, child));
        }
        return new Amendment(version, seqNo, term, edits);
    }

    static String nameOf(int number, FieldInfos fields) {
        FieldInfo field = fields.fieldInfo(number);
        if (field == null) throw new CorruptDataException("field " + number + " is amended, and is not in its segment");
        return field.name;
    }

    static void readValues(Decoder row, Values values) {
        row.number();
        if (row.number() == LINKED) {
            row.number();
            row.number();
        }
        while (row.remaining() > 0) {
            int tag = row.count();
            values.accept(tag >>> FLAG_BITS, row.number());
            if ((tag & HAS_TEXT) != 0) row.skip(row.count());
        }
    }

    /** The form in which rows travel. They are in the order of their documents. */
    public static byte[] encodeAll(List<Row> rows) {
        if (rows.isEmpty()) return new byte[0];
        long least = rows.stream().mapToLong(Row::seqNo).min().orElseThrow();
        Encoder out = new Encoder().number(VERSION).number(least);
        int next = 0;
        for (Row row : rows) {
            out.number(row.doc - next).number(row.seqNo - least).bytes(row.bytes);
            next = row.doc + 1;
        }
        return out.toBytes();
    }

    /** The rows that are later than a sequence number. */
    public static List<Row> decodeAfter(long afterSeqNo, byte[] encoded, int maxDoc) {
        List<Row> rows = new ArrayList<>();
        if (encoded.length == 0) return rows;
        Decoder in = new Decoder(encoded);
        in.requireFormat(VERSION, "list of amendments");
        long least = in.number();
        for (long next = 0; in.remaining() > 0; ) {
            long doc = next + in.count();
            if (doc >= maxDoc) throw new CorruptDataException("doc " + doc + " is amended, of only " + maxDoc);
            long seqNo = least + in.number();
            if (seqNo > afterSeqNo) rows.add(new Row((int) doc, seqNo, in.bytes()));
            else in.skip(in.count());
            next = doc + 1;
        }
        return rows;
    }
}
