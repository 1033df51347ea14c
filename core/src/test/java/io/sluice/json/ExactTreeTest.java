package io.sluice.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactTreeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [1.10,{"a":[],"b":"x"}] | [ 1.1, {"b":"\\u0078", "a":[ ]} ] | true
            [1,2]                   | [1,2,3]                          | false
            [[1],2]                 | [[1,2]]                          | false
            [{"a":1}]               | [{"b":1}]                        | false
            [{"a":1}]               | [{"a":1,"b":1}]                  | false
            [[]]                    | [{}]                             | false
            [1]                     | 1                                | false
            """)
    void valuesAreComparedByWhatTheySay(String one, String other, boolean same) {
        assertThat(ExactTree.saySame(RawJson.of(one), RawJson.of(other))).isEqualTo(same);
        assertThat(ExactTree.saySame(RawJson.of(other), RawJson.of(one))).isEqualTo(same);
    }

    @Test
    void largeArraysAreComparedWithoutTheirTrees() {
        String rest = ",[{}]".repeat(1_000_000) + "]";
        RawJson one = RawJson.of("[0" + rest);
        RawJson other = RawJson.of("[1" + rest);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(ExactTree.saySame(one, other)).isFalse();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(50 << 20);
    }
}
