package io.sluice.tool.export;

import static io.sluice.option.Arguments.require;

import io.sluice.client.NodeOptions;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.RawJson;
import io.sluice.tool.Connection;
import io.sluice.tool.Progress;
import io.sluice.tool.Text;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice export}. */
@Command(
        name = "export",
        description =
                "Writes every document of an index in Sluice or OpenSearch as one line, with its index, id, routing key and version.")
public final class ExportCommand implements Callable<Integer> {

    @Parameters(
            index = "0",
            paramLabel = "INDEX",
            description = "The index or alias. It is refreshed first, which needs the right to write.")
    private String index;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "It is gzipped if its name ends in .gz, and appears only once it is whole.")
    private Path file;

    @Option(names = "--batch", description = "The most documents in one request.")
    private int batchSize = 1_000;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Export what there is, even if OpenSearch has left fields out of _source, or a pattern matches a closed index.")
    private boolean acceptsLoss;

    @Mixin
    private NodeOptions servers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        require(batchSize >= 1, "--batch must be at least 1");
        ExportFile exportFile = new ExportFile(file);
        try (Connection connection = Connection.open(servers)) {
            SourceIndices indices = SourceIndices.read(connection, index, isSluice(connection));
            requireAccepted(indices.losses(connection));
            indices.refresh(connection);
            long exported = writeAll(connection, exportFile, indices);
            exportFile.finish();
            System.out.println(Text.count(exported) + " exported");
        }
        return 0;
    }

    private void requireAccepted(List<String> losses) throws IOException {
        String listed =
                losses.stream().map(loss -> "\n  " + Text.printable(loss) + ".").collect(Collectors.joining());
        if (losses.isEmpty()) return;
        if (acceptsLoss) System.err.println("The export is incomplete:" + listed);
        else
            throw new IOException("the export would be incomplete:" + listed
                    + "\nLoad that data from where it first came, or give --accept-data-loss to export the rest.");
    }

    /** A scroll cannot change the size of its pages, so it starts again if one is too large. */
    private long writeAll(Connection connection, ExportFile exportFile, SourceIndices indices)
            throws IOException, InterruptedException {
        boolean atAnyAge = new Followers(connection).awaitWrites(indices.namesInSluice());
        for (int pageSize = batchSize; ; pageSize = Math.ceilDiv(pageSize, 4)) {
            try (Scroll scroll = new Scroll(connection.client(), index, pageSize, indices, atAnyAge);
                    OutputStream out = exportFile.open();
                    Progress progress = new Progress()) {
                var page = scroll.next();
                // The name may have come to lead elsewhere just before the scroll opened.
                indices.requireUnchanged(connection);
                for (; !page.isEmpty(); page = scroll.next()) {
                    for (Map<String, RawJson> hit : page) {
                        indices.requireKnown(Scroll.member(hit, "_index").tree().asText());
                        out.write(line(hit));
                    }
                    progress.show(scroll.given(), scroll.total(), () -> Text.count(scroll.given()) + " exported");
                }
                return scroll.given();
            } catch (Scroll.PageTooLarge e) {
                if (pageSize == 1) throw e;
                System.err.println(
                        "--batch " + pageSize + " is too large for these documents. Starting again with less.");
            }
        }
    }

    private static boolean isSluice(Connection connection) throws IOException, InterruptedException {
        Reply server = connection.client().callPatiently(Request.of("GET", "/", ""));
        // Only OpenSearch keeps this from a user who may search.
        if (server.status() == 403) return false;
        if (!server.ok()) throw new IOException(Connection.explain(server));
        return server.json().at("/version/build_type").asText().equals("sluice");
    }

    private byte[] line(Map<String, RawJson> hit) throws IOException {
        if (acceptsLoss) hit.putIfAbsent("_source", RawJson.of("{}"));
        Scroll.member(hit, "_source");
        hit.keySet().retainAll(Set.of("_index", "_id", "_routing", "_version", "_source"));
        return ExportFile.line(RawJson.object(hit).toString());
    }
}
