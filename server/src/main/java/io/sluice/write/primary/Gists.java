package io.sluice.write.primary;

import io.sluice.catalog.Definition;
import io.sluice.shard.Annalist;
import io.sluice.shard.WriteCounts;
import io.sluice.write.ReplacedOriginal;

/** Tells a shard's history what is in a log record. */
public final class Gists {
    private Gists() {}

    public static Annalist.Gist of(byte[] bytes) {
        LogRecord record = LogRecord.parse(bytes);
        int whole = 0;
        int amended = 0;
        int deleted = 0;
        for (Logged write : record.written()) {
            if (write.edits() != null) amended++;
            else if (!write.document().deleted()) whole++;
            else if (!ReplacedOriginal.isName(write.document().id())) deleted++;
        }
        return new Annalist.Gist(record.number(), idOf(record.definition()), new WriteCounts(whole, amended, deleted));
    }

    public static Annalist.MappingId idOf(Definition.Id definition) {
        return new Annalist.MappingId(definition.version(), definition.tag());
    }
}
