package io.sluice.tool.load;

import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.tool.Connection;
import io.sluice.tool.Progress;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Sees that exported hits keep their versions where the cluster can do that, and tells the operator what has not been kept. */
final class ExportedVersions {
    private final Connection connection;
    private final Progress progress;

    /** Null until the first such hit. */
    private @Nullable Boolean supported;

    ExportedVersions(Connection connection, Progress progress) {
        this.connection = connection;
        this.progress = progress;
    }

    Item adapt(Item item) throws IOException, InterruptedException {
        if (!item.yields()) return item;
        if (supported == null) supported = askCluster();
        return supported ? item : item.withLowestVersion();
    }

    private boolean askCluster() throws IOException, InterruptedException {
        Reply reply = connection.client().callPatiently(Request.of("GET", "/_cluster/feature_level", ""));
        if (!reply.ok() && reply.mayPass()) throw new IOException(Connection.explain(reply));
        if (reply.ok() && reply.json().path("level").asInt() >= 2) return true;
        progress.report(
                "this cluster is not at feature level 2, so the export's versions are kept only with --version-field _version");
        return false;
    }

    void explainSkips(LoadCounts tally) {
        if (supported != null && tally.skipped.sum() > 0)
            progress.report("ids that the index already had were left as they were. --no-keep-existing replaces them");
    }
}
