package io.sluice.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class LinesTest {
    @Test
    void aLineMayHave32MebibytesAndALongerOneSpoilsNoOther() throws IOException {
        String longest = "x".repeat(32 << 20);
        Lines lines = new Lines(new ByteArrayInputStream((longest + "\r\n" + longest + "x\n{}").getBytes(UTF_8)));

        assertThat(lines.next().bytes().length).isEqualTo(longest.length());
        assertThat(lines.next()).isEqualTo(new Lines.Line(2, null));
        assertThat(lines.next().bytes()).asString(UTF_8).isEqualTo("{}");
    }
}
