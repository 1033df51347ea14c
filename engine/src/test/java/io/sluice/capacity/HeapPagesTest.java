package io.sluice.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapPagesTest {
    @Test
    void theHeapIsTheLargestMappingThatIsWritableAndOfNoFile() {
        List<String> mappings = List.of(
                "22001000-22e01000 rw-p 00001000 fe:00 1234      /jdk/lib/server/classes.jsa",
                "80000000-c0000000 rw-p 00000000 00:00 0 ",
                "c0000000-200000000 ---p 00000000 00:00 0 ",
                "7f3600000000-7f3700000000 r--s 00000000 fe:00 99      /data/_1.cfs",
                "7f37e4000000-7f37e6100000 rw-p 00000000 00:00 0 ",
                "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0      [vsyscall]");
        assertThat(HeapPages.heapAmong(mappings)).isEqualTo(new HeapPages.Mapping(0x80000000L, 1 << 30));
    }
}
