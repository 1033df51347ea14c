package io.sluice.index.codec.suite;

import com.carrotsearch.randomizedtesting.annotations.Seed;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.tests.index.BasePostingsFormatTestCase;

@Seed("1")
public final class PostingsSuiteTest extends BasePostingsFormatTestCase {
    @Override
    protected Codec getCodec() {
        return new SuiteCodec();
    }
}
