package io.sluice.index.codec.checked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.lucene.index.CorruptIndexException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ResidentMemoryTest {
    private static final int CELL = ResidentPart.CELL_BYTES;

    private byte[] plain;
    private byte[] file;

    private CheckedInput open(int length, ResidentMemory memory) throws IOException {
        plain = new byte[length];
        new Random(1).nextBytes(plain);
        file = CheckedInputTest.seal(plain);
        return memory.serve(SealedBlocks.open(CheckedInputTest.input(file), length, CheckedInputTest.SALT));
    }

    private static ResidentMemory eager(long limitBytes) {
        return new ResidentMemory(limitBytes, Runnable::run, _ -> true);
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, CELL + 5_000})
    void theDiskCannotChangeACellAndOneThatWasDroppedIsCheckedAgain(int length) throws IOException {
        ResidentMemory memory = eager(4 * CELL);
        try (CheckedInput in = open(length, memory)) {
            in.readByte(0);
            Arrays.fill(file, (byte) 0);
            assertThat(in.readByte(4_000)).isEqualTo(plain[4_000]);

            memory.parts().forEach(part -> part.drop(_ -> true));
            assertThat(memory.balance().usedBytes()).isZero();
            assertThatThrownBy(() -> in.readByte(4_000)).isInstanceOf(CorruptIndexException.class);
        }
    }

    @Test
    void aCellWithDamageIsNotCopiedAndItsOtherBlocksAreStillRead() throws IOException {
        ResidentMemory memory = eager(CELL);
        try (CheckedInput in = open(5_000, memory)) {
            file[4_000] ^= 1;
            assertThat(in.readByte(0)).isEqualTo(plain[0]);
            assertThat(memory.balance().usedBytes()).isZero();
            assertThatThrownBy(() -> in.readByte(3_990)).isInstanceOf(CorruptIndexException.class);
        }
    }

    @Test
    void cellsGoOnlyForOthersThatWereRefused() throws IOException {
        ResidentMemory memory = eager(CELL);
        try (CheckedInput in = open(CELL + 5_000, memory)) {
            in.readByte(0);
            memory.makeRoom();
            assertThat(memory.balance().usedBytes()).isEqualTo(CELL);

            in.readByte(CELL);
            assertThat(memory.balance().refusals()).isOne();
            memory.makeRoom();
            in.readByte(CELL + 1_000);
            assertThat(memory.balance().usedBytes()).isEqualTo(5_000);
        }
    }

    @Test
    void neitherAMergeNorALateCopyTakesMemory() throws IOException {
        List<Runnable> waiting = new ArrayList<>();
        ResidentMemory memory = new ResidentMemory(CELL, waiting::add, _ -> true);
        try (CheckedInput in = open(5_000, memory)) {
            ResidentMemory.inPassing(() -> in.readByte(0));
            assertThat(waiting).isEmpty();
            in.readByte(1_000);
        }
        waiting.getFirst().run();
        assertThat(memory.balance().usedBytes()).isZero();
    }

    /** A dropped cell's pages read as zeros, or are another's. */
    @ParameterizedTest
    @ValueSource(ints = {50_000, CELL + 50_000})
    void readersThatRaceWithDropsReadRight(int length) throws IOException {
        ResidentMemory memory = eager(4 * CELL);
        try (CheckedInput in = open(length, memory);
                ExecutorService threads = Executors.newFixedThreadPool(2)) {
            CompletableFuture<Void> readers = CompletableFuture.allOf(IntStream.range(0, 2)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> readAtRandom(in.clone(), seed), threads))
                    .toArray(CompletableFuture[]::new));
            for (int drops = 0; drops < 500 && !readers.isDone(); drops++) {
                in.clone().readByte(0);
                memory.parts().forEach(part -> part.drop(_ -> true));
            }
            readers.join();
        }
        assertThat(memory.balance().usedBytes()).isZero();
    }

    private void readAtRandom(CheckedInput in, int seed) {
        ByteBuffer right = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
        new Random(seed).ints(2_000_000, 0, plain.length - Long.BYTES).forEach(at -> {
            try {
                if (in.readLong(at) != right.getLong(at)) throw new AssertionError("wrong bytes at " + at);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
