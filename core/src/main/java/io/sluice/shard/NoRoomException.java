package io.sluice.shard;

import java.io.IOException;

/** Nothing was written, since the disk has no room that this work may claim. It may be tried again. */
public final class NoRoomException extends IOException {
    public NoRoomException(String message) {
        super(message);
    }
}
