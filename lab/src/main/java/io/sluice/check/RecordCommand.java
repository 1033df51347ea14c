package io.sluice.check;

import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http;
import io.sluice.check.load.Load;
import io.sluice.security.SecurityOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "record",
        description =
                "Puts a running cluster under load and records it. Faults come from outside, and must end with the load.")
final class RecordCommand implements Callable<Integer> {
    @Mixin
    private LoadOptions load;

    @Option(names = "--url", required = true, split = ",", description = "The nodes to ask, and to pin searches to.")
    private List<String> urls;

    @Option(names = "--out", required = true, description = "The file to write.")
    private Path out;

    @Option(
            names = "--still-catalog",
            description =
                    "Create, change and delete no index meanwhile, so that timings beside it are of a steady cluster.")
    private boolean stillCatalog;

    @Mixin
    private SecurityOption security;

    @Override
    public Integer call() throws IOException, InterruptedException {
        load.validate();
        Http.Session session = Http.Session.of(security.security());
        List<Http> nodes = urls.stream().map(url -> node(url, session)).toList();
        try (HistoryFile history = new HistoryFile(out)) {
            Load clients = new Load(UUID.randomUUID().toString().substring(0, 8), history, nodes, load.shards);
            System.out.println("recording");
            if (stillCatalog) clients.leaveCatalogAlone();
            clients.run(load.seed, load.rate, load.duration);
            clients.audit();
        }
        return 0;
    }

    private static Http node(String url, Http.Session session) {
        Http.Answer root = new Http(url, url, session).get("/");
        if (!root.ok())
            throw new IllegalStateException(
                    url + " does not answer: " + root.call().error());
        return new Http(root.body().required("name").asText(), url, session);
    }
}
