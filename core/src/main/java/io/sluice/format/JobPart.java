package io.sluice.format;

import com.github.luben.zstd.Zstd;
import io.sluice.binary.Decoder;
import io.sluice.error.SluiceException;

/** The object for a job's order, or for a part that it stores for itself. */
public final class JobPart {
    private static final int LEVEL = 1;

    private JobPart() {}

    public static byte[] encode(byte[] content) {
        if (content.length > Frames.MOST_PLAIN_BYTES)
            throw new SluiceException(
                    413,
                    "content_too_long_exception",
                    "the job has too many matches to store. Split it by a range or by routing");
        return Envelope.JOB_PART.wrap(out -> out.number(content.length).bytes(Zstd.compress(content, LEVEL)));
    }

    public static byte[] decode(byte[] object) {
        Decoder in = Envelope.JOB_PART.unwrap(object);
        return Frames.unpack(in.count(), in.bytes(), "a job's contents");
    }
}
