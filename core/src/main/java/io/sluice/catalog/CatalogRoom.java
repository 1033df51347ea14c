package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;

/** Every node holds every definition and alias from its start, so more than fit would leave none running to delete them. */
public record CatalogRoom(long heapBytes) {
    public static final CatalogRoom OF_THIS_PROCESS =
            new CatalogRoom(Runtime.getRuntime().maxMemory());

    /**
     * Definitions are shared among a node's versions of the catalog. Aliases are parsed again for each, and while changes race it has
     * the current one, the last that it read, and those that it is checking, loading or being told of.
     */
    private static final int COPIES_OF_ALIASES = 4;

    /** What aliases, or the options of one, count for. */
    public static long bytesOfAliases(JsonNode aliases) {
        return COPIES_OF_ALIASES * JsonSize.treeBytes(aliases);
    }

    /** Throws a 429 unless a catalog of that size fits. */
    public void require(long bytes) {
        require(bytes, heapBytes / 4);
    }

    /** The same for a small change, which a catalog that is just full still takes. */
    void requireWithSlack(long bytes) {
        require(bytes, mostBytes());
    }

    long mostBytes() {
        return heapBytes / 16 * 5;
    }

    private static void require(long bytes, long room) {
        if (bytes <= room) return;
        throw SluiceException.rejected("the settings, mappings and aliases of all indices would take at least "
                + (bytes >> 20) + " MB on every node, and this node's heap has room for " + (room >> 20)
                + ". Delete some indices or aliases, or give the nodes a larger heap");
    }
}
