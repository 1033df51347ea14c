package io.sluice.search.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.HeapShares;
import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MemorySharesTest {
    @Test
    void whatSearchesKeepFitsItsShareOfTheHeap() throws ReflectiveOperationException {
        long heapBytes = 1L << 30;
        long kept = 0;
        for (Method share : MemoryShares.class.getDeclaredMethods()) {
            boolean isCache = share.getReturnType() == long.class
                    && share.getParameterCount() == 0
                    && !List.of("heapBytes", "oneSearch", "openClauses", "oneHelper")
                            .contains(share.getName())
                    && !share.getName().endsWith("OffHeap");
            if (isCache) kept += (long) share.invoke(new MemoryShares(heapBytes));
        }
        assertThat(kept).isBetween(1L, new HeapShares(heapBytes).caches());
    }
}
