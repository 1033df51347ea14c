package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.HashMap;
import java.util.Map;

/**
 * A catalog's definitions as a node keeps them on its disk, so that a start does not read one object for each index. A definition never
 * changes, and is used only if the catalog names its id. So a file that is old or damaged only costs those reads.
 */
public final class KeptDefinitions {
    private KeptDefinitions() {}

    public static byte[] encode(Catalog catalog) {
        Encoder out = new Encoder();
        for (IndexMetadata index : catalog.indices().values()) {
            if (!index.definition().isReference())
                out.string(index.uuid()).bytes(index.definition().encode());
        }
        return out.toBytes();
    }

    /** By the index's uuid, as far as they can be read. */
    public static Map<String, Definition> decode(byte[] bytes) {
        Map<String, Definition> kept = new HashMap<>();
        Decoder in = new Decoder(bytes);
        try {
            while (in.remaining() > 0) kept.put(in.string(), Definition.decode(in.bytes()));
        } catch (CorruptDataException _) {
            // The bucket has the rest.
        }
        return kept;
    }
}
