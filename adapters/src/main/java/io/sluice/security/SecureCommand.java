package io.sluice.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code sluice secure}. */
@Command(name = "secure", description = "Generate the certificates, users and keys that a secured cluster needs.")
public final class SecureCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "A new or empty folder to write them to.")
    private Path directory;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description =
                    "Every name and address by which a node or store is reached, such as 10.0.0.7 or *.search.example.com. Loopback is always included.")
    private List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Path written = SecurityFiles.generate(directory, hosts).directory();
        System.out.printf("""
                Wrote %1$s. Start every process with --security %1$s
                  ca.pem        the certificate that clients must trust
                  passwords     for the users read, write and admin; servers do not need this file
                  users         their roles and password hashes
                  identity.pem  the key and certificate of the cluster's processes
                  store-keys    the blob store's access key and secret key
                """, written);
        return 0;
    }
}
