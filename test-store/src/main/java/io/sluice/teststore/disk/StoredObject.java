package io.sluice.teststore.disk;

import java.util.List;
import java.util.Map;

/**
 * One version of an object. Its bytes are its files in order, so completing an upload copies nothing.
 *
 * @param headers Content-Type and x-amz-meta-*, to be returned with it
 */
public record StoredObject(List<DataFile> files, String etag, long modifiedMs, Map<String, String> headers) {
    public long length() {
        return files.stream().mapToLong(DataFile::length).sum();
    }
}
