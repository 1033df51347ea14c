package io.sluice.format;

import io.sluice.error.SluiceException;

/** The object for a job's order, or for a part that it stores for itself. */
public final class JobPart {

    private JobPart() {}

    public static byte[] encode(byte[] content) {
        if (content.length > Frames.MOST_PLAIN_BYTES)
            throw new SluiceException(
                    413,
                    "content_too_long_exception",
                    "the job has too many matches to store. Split it by a range or by routing");
        return Envelope.JOB_PART.wrapPacked(content);
    }

    public static byte[] decode(byte[] object) {
        return Envelope.JOB_PART.unwrapPacked(object);
    }
}
