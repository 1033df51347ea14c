package io.sluice.teststore.disk;

/** One synced request body. */
public record DataFile(String name, long length, String etag) {}
