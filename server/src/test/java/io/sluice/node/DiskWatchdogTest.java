package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.Fibers;
import java.lang.reflect.Proxy;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskWatchdogTest {
    /** A dot is a wait that runs out, and a plus is one that the disk answers. */
    @ParameterizedTest
    @CsvSource({"+........., false", "+.........., true", ".....+....., false", "............+, false"})
    void onlyTenSilentBeatsInARowAreAProblem(String waits, boolean problem) {
        DiskWatchdog diskWatchdog = new DiskWatchdog();
        PrimitiveIterator.OfInt outcomes = waits.chars().iterator();
        Fibers fibers = (Fibers) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Fibers.class},
                (_, method, _) -> method.getName().equals("waitFor") && outcomes.nextInt() == '+');

        assertThatThrownBy(() -> diskWatchdog.watch(fibers, () -> {})).isInstanceOf(NoSuchElementException.class);

        assertThat(diskWatchdog.problem() != null).isEqualTo(problem);
    }
}
