package io.sluice.search.view;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.time.Duration;
import java.util.Base64;

/**
 * What a page of a scroll gives its client. Each page has another, so that a request that is sent again can be told from one for the
 * next page.
 *
 * @param page the number of the page that gave it, from 1
 * @param timeout that of each page, so that any node knows how long to wait for the home
 */
record ScrollId(ViewId view, long page, Duration timeout) {
    private static final long MAX_TIMEOUT_MILLIS = Duration.ofDays(1).toMillis();

    static ScrollId parse(String text) {
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text));
            ViewId view = ViewId.readFrom(in);
            // A view's own id, as a list gives it, names no page.
            if (in.remaining() == 0) return new ScrollId(view, 0, Duration.ZERO);
            return new ScrollId(view, in.number(), Duration.ofMillis(Math.clamp(in.number(), 0, MAX_TIMEOUT_MILLIS)));
        } catch (IllegalArgumentException | CorruptDataException e) {
            throw ViewId.unreadable(FixedViews.Kind.SCROLL);
        }
    }

    @Override
    public String toString() {
        return ViewId.text(view.writeTo(new Encoder()).number(page).number(timeout.toMillis()));
    }
}
