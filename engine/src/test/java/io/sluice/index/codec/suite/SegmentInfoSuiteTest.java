package io.sluice.index.codec.suite;

import com.carrotsearch.randomizedtesting.annotations.Seed;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.SegmentInfoFormat;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.tests.index.BaseSegmentInfoFormatTestCase;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.Version;

@Seed("1")
public final class SegmentInfoSuiteTest extends BaseSegmentInfoFormatTestCase {
    @Override
    protected Codec getCodec() {
        return new SuiteCodec();
    }

    @Override
    protected Version[] getVersions() {
        return new Version[] {Version.LATEST};
    }

    /** Lucene's test allows a format no attribute of its own, and ours adds the codec's name. */
    @Override
    public void testAttributes() throws IOException {
        try (Directory directory = newDirectory()) {
            byte[] id = StringHelper.randomId();
            SegmentInfo info = new SegmentInfo(
                    directory,
                    Version.LATEST,
                    Version.LATEST,
                    "_1",
                    1,
                    false,
                    false,
                    getCodec(),
                    Map.of(),
                    id,
                    Map.of("key", "value"),
                    null);
            info.setFiles(Set.of());
            SegmentInfoFormat format = getCodec().segmentInfoFormat();
            format.write(directory, info, IOContext.DEFAULT);
            assertEquals(
                    Map.of("key", "value", "Sluice.codec", getCodec().getName()),
                    format.read(directory, "_1", id, IOContext.DEFAULT).getAttributes());
        }
    }
}
