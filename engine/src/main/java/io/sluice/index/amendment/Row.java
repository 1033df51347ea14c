package io.sluice.index.amendment;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.index.document.Amendment;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;

/** All that has been amended in one document of a segment, encoded. Its fields go by their numbers in that segment. */
public record Row(int doc, long seqNo, byte[] bytes) {
    private static final int VERSION = 1;
    private static final int COMPACTS = 1;
    /** Most whole numbers are written the one obvious way, and need no text. */
    private static final int HAS_TEXT = 2;

    private static final int FLAG_BITS = 2;

    /** Hears of a row's values without the cost of their texts. */
    interface Values {
        void accept(int field, long value);
    }

    static Row of(int doc, Amendment amendment, FieldInfos fields) {
        Encoder out = new Encoder().number(amendment.version()).number(amendment.primaryTerm());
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

    Amendment decode(FieldInfos fields) {
        Decoder in = new Decoder(bytes);
        long version = in.number();
        long term = in.number();
        List<Amendment.Edit> edits = new ArrayList<>(4);
        while (in.remaining() > 0) {
            int tag = in.count();
            long value = in.number();
            String json = (tag & HAS_TEXT) != 0 ? in.string() : Long.toString(value);
            edits.add(new Amendment.Edit(nameOf(tag >>> FLAG_BITS, fields), value, json, (tag & COMPACTS) != 0));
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
        row.number();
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
