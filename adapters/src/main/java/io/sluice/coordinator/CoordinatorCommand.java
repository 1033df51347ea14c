package io.sluice.coordinator;

import io.sluice.security.Security;
import io.sluice.security.SecurityOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sluice coordinator}. */
@Command(
        name = "coordinator",
        description = "Runs one member of the coordinator, which tracks the nodes and elects their controller.")
public final class CoordinatorCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            required = true,
            description = "A folder for scratch files. Nothing in it needs to survive.")
    private Path directory;

    @Option(names = "--bind", description = "The address to listen on for nodes.")
    private String bindHost = "127.0.0.1";

    @Option(names = "--port", description = "The port to listen on for nodes.")
    private int port = 2181;

    @Option(names = "--id", description = "This member's position in --members, from 1.")
    private int id;

    @Option(
            names = "--members",
            split = ",",
            paramLabel = "HOST:QUORUM_PORT:ELECTION_PORT",
            description = "Every member, in the same order on each. Leave it out to run alone.")
    private List<String> members = new ArrayList<>();

    @Mixin
    private SecurityOption securityOption;

    @Override
    public Integer call() throws Exception {
        Security security = securityOption.securityToListenOn(bindHost);
        var settings = new CoordinatorSettings(directory, bindHost, port, id, members, security);
        if (id > 0) securityOption.securityToListenOn(members.get(id - 1).replaceFirst(":[0-9]+:[0-9]+$", ""));
        new CoordinatorServer(settings).run();
        return 0;
    }
}
