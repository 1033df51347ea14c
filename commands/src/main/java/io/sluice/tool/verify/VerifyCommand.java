package io.sluice.tool.verify;

import static io.sluice.option.Arguments.require;

import io.sluice.blob.s3.S3BlobStore;
import io.sluice.tool.ClusterBucket;
import io.sluice.tool.Progress;
import io.sluice.tool.Text;
import java.util.Collection;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sluice verify}. */
@Command(
        name = "verify",
        description =
                "Checks that a bucket holds all that a restore would need. It only reads, and exits with 3 on damage.")
public final class VerifyCommand implements Callable<Integer> {
    private static final int DAMAGED = 3;

    @Mixin
    private ClusterBucket target;

    @Option(names = "--quick", description = "Check that each index file is there, but not its checksum.")
    private boolean quick;

    @Option(names = "--rps", description = "The most store requests a second. They count against the cluster's cap.")
    private int requestsPerSecond = 200;

    @Option(
            names = "--unreferenced",
            description = "List the objects that no latest checkpoint or log uses, unless there is damage.")
    private boolean listUnreferenced;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        require(requestsPerSecond >= 1, "--rps must be at least 1");
        BucketCheck.Report report;
        BucketReader bucket;
        try (S3BlobStore store = new S3BlobStore(target.toSettings("verify"));
                Progress progress = new Progress()) {
            bucket = new BucketReader(store, requestsPerSecond);
            report = new BucketCheck(bucket, quick, progress).run();
        }
        Findings findings = report.findings();
        if (listUnreferenced) print("unreferenced", report.unreferenced());
        print("note", findings.doubts);
        print("DAMAGED", findings.damage);
        System.out.printf(
                "Checked %d indices, %d shards, %s files and %s log slots (%s read).%n",
                report.indices(),
                report.shards(),
                Text.count(findings.files.sum()),
                Text.count(findings.logSlots.sum()),
                Text.size(bucket.bytesRead()));
        if (findings.damage.isEmpty())
            System.out.printf(
                    "%s objects are unreferenced. A running cluster removes its own after the grace period.%n",
                    Text.count(report.unreferenced().size()));
        System.out.println(findings.damage.isEmpty() ? "No damage found." : "The bucket is damaged.");
        return findings.damage.isEmpty() ? 0 : DAMAGED;
    }

    private static void print(String label, Collection<String> lines) {
        lines.forEach(line -> System.out.println(label + ": " + Text.printable(line)));
    }
}
