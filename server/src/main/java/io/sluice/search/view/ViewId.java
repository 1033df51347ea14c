package io.sluice.search.view;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import java.util.Base64;
import java.util.UUID;

/** Names a fixed view and its home. The secret is random, so an id cannot be guessed. */
record ViewId(String home, String secret) {
    static ViewId random(String home) {
        return new ViewId(home, UUID.randomUUID().toString());
    }

    /** Any {@link ScrollId} gives that of its scroll. */
    static ViewId parse(String text, FixedViews.Kind kind) {
        try {
            return readFrom(new Decoder(Base64.getUrlDecoder().decode(text)));
        } catch (IllegalArgumentException | CorruptDataException e) {
            throw unreadable(kind);
        }
    }

    static SluiceException unreadable(FixedViews.Kind kind) {
        return SluiceException.illegalArgument(
                kind == FixedViews.Kind.SCROLL ? "Cannot parse scroll id" : "invalid point in time id");
    }

    static ViewId readFrom(Decoder in) {
        return new ViewId(in.string(), in.string());
    }

    Encoder writeTo(Encoder out) {
        return out.string(home).string(secret);
    }

    static String text(Encoder id) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(id.toBytes());
    }

    @Override
    public String toString() {
        return text(writeTo(new Encoder()));
    }
}
