package io.sluice.tool.copy;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.S3DestinationOptions;
import io.sluice.error.Failures;
import io.sluice.option.Arguments;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.tool.ClusterBucket;
import io.sluice.tool.Progress;
import io.sluice.tool.Text;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice copy-snapshot}. */
@Command(
        name = "copy-snapshot",
        description = "Copies a snapshot to another bucket, on which a new cluster can then start and restore it."
                + " Run it again to resume.")
public final class CopySnapshotCommand implements Callable<Integer> {
    private static final String CLIENT = "copy-snapshot";
    /** With the pauses between them, this many tries of one request take about a minute. */
    private static final int FAILURES = 30;

    @Parameters(paramLabel = "SNAPSHOT", description = "Its name.")
    private String name;

    @Mixin
    private ClusterBucket source;

    @Mixin
    private S3DestinationOptions destination;

    @Option(names = "--streams", description = "How many objects to copy at once. Each takes 32 MB of memory.")
    private int streams = 8;

    @Override
    public Integer call() {
        Arguments.require(streams >= 1 && streams <= 64, "--streams must be from 1 to 64");
        Fibers fibers = new ThreadFibers();
        try (S3BlobStore from = new S3BlobStore(source.toSettings(CLIENT));
                S3BlobStore to = new S3BlobStore(destination.toSettings(CLIENT));
                Progress progress = new Progress()) {
            SnapshotCopy copy =
                    new SnapshotCopy(fibers, requests(fibers, from), requests(fibers, to), streams, progress);
            SnapshotCopy.Result result = fibers.supply(() -> copy.run(name)).join();
            System.out.printf(
                    "Copied [%s]: %s objects (%s), and %s that were there already.%n",
                    Text.printable(name),
                    Text.count(result.copied()),
                    Text.size(result.bytes()),
                    Text.count(result.skipped()));
            if (result.mended() > 0)
                System.out.printf(
                        "%s of the copied objects replaced ones that were not whole.%n", Text.count(result.mended()));
            System.out.println("Start a cluster on that bucket, and send it POST /_snapshot/bucket/"
                    + Text.printable(name) + "/_restore");
            return 0;
        } catch (CompletionException e) {
            throw new IllegalStateException(Failures.unwrap(e).getMessage());
        }
    }

    /** Unlike a node, it gives up on a store that keeps failing. */
    private static Requests requests(Fibers fibers, BlobStore store) {
        return new Bucket(fibers, _ -> store, Bucket.PART_BYTES)
                .requests(Priority.URGENT, () -> true)
                .givingUp((kind, failures) -> kind == BlobException.Kind.REFUSED || failures >= FAILURES);
    }
}
