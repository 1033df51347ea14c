package io.sluice.teststore.disk;

import io.sluice.teststore.protocol.Payload;
import io.sluice.teststore.protocol.S3Error;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Makes the {@link ObjectWrite} for each S3 call that changes one path on behalf of one client. */
public record Writes(String client, String path) {
    private static final long MIN_PART_BYTES = 5 << 20;

    public record PartName(int number, String etag) {}

    public ObjectWrite put(DataFile body, Map<String, String> headers, Precondition condition) {
        return new ObjectWrite(
                client,
                path,
                condition,
                body,
                _ -> new Change.Put(
                        path, new StoredObject(List.of(body), body.etag(), System.currentTimeMillis(), headers), null));
    }

    public ObjectWrite delete(Precondition condition) {
        return new ObjectWrite(client, path, condition, null, _ -> new Change.Delete(path));
    }

    public ObjectWrite startUpload(String id, Map<String, String> headers) {
        return new ObjectWrite(
                client,
                path,
                Precondition.NONE,
                null,
                _ -> new Change.StartUpload(id, path, System.currentTimeMillis(), headers));
    }

    public ObjectWrite putPart(String uploadId, int number, DataFile body) {
        return new ObjectWrite(
                client,
                path,
                Precondition.NONE,
                body,
                contents -> new Change.PutPart(
                        contents.upload(uploadId, path).start().id(), number, body));
    }

    public ObjectWrite abortUpload(String uploadId) {
        return new ObjectWrite(
                client,
                path,
                Precondition.NONE,
                null,
                contents -> new Change.AbortUpload(
                        contents.upload(uploadId, path).start().id()));
    }

    public ObjectWrite completeUpload(String uploadId, List<PartName> parts, Precondition condition) {
        return new ObjectWrite(
                client,
                path,
                condition,
                null,
                contents -> new Change.Put(path, join(contents.upload(uploadId, path), parts), uploadId));
    }

    private static StoredObject join(StoreContents.OpenUpload upload, List<PartName> parts) {
        List<DataFile> files = new ArrayList<>();
        MessageDigest md5 = Payload.digest("MD5");
        int previous = 0;
        for (PartName part : parts) {
            if (part.number <= previous)
                throw new S3Error(400, "InvalidPartOrder", "The parts must be in ascending order.");
            DataFile file = upload.parts().get(part.number);
            if (file == null || !Precondition.matches(part.etag, file.etag())) {
                throw new S3Error(400, "InvalidPart", "Part " + part.number + " was not uploaded with that ETag.");
            }
            if (!files.isEmpty() && files.getLast().length() < MIN_PART_BYTES) {
                throw new S3Error(400, "EntityTooSmall", "Every part but the last must be at least 5 MiB.");
            }
            previous = part.number;
            files.add(file);
            md5.update(HexFormat.of().parseHex(file.etag(), 1, file.etag().length() - 1));
        }
        String etag = '"' + HexFormat.of().formatHex(md5.digest()) + "-" + files.size() + '"';
        return new StoredObject(
                files, etag, System.currentTimeMillis(), upload.start().headers());
    }
}
