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

    static ViewId parse(String text, FixedViews.Kind kind) {
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text));
            return new ViewId(in.string(), in.string());
        } catch (IllegalArgumentException | CorruptDataException e) {
            throw SluiceException.illegalArgument(
                    kind == FixedViews.Kind.SCROLL ? "Cannot parse scroll id" : "invalid point in time id");
        }
    }

    @Override
    public String toString() {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(new Encoder().string(home).string(secret).toBytes());
    }
}
