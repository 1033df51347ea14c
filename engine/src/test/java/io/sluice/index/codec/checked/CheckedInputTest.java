package io.sluice.index.codec.checked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.Crc32c;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.IndexInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CheckedInputTest {
    static final int SALT = 7;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 507, 508, 509, 1_016, 1_019, 100_000})
    void everySliceReadsAsThePlainBytesDo(int length) throws IOException {
        byte[] plain = randomBytes(length);
        byte[] sealed = seal(plain);
        assertThat(sealed).hasSize((int) SealedBlocks.sealedLength(length));
        compare(SealedBlocks.open(input(sealed), length, SALT), plain);
        compare(NotedBlocks.openFile(input(plain), Crc32c.of(plain), 256), plain);
    }

    /** Cells come and go meanwhile, and the limit keeps some out. */
    @Test
    void everySliceReadsAsThePlainBytesDoFromResidentMemory() throws IOException {
        byte[] plain = randomBytes(2 * ResidentPart.CELL_BYTES + 1_000);
        ResidentMemory memory = new ResidentMemory(
                ResidentPart.CELL_BYTES + 1_000, Runnable::run, count -> random.nextInt(count / 100) == 0);
        try (CheckedInput whole = memory.serve(SealedBlocks.open(input(seal(plain)), plain.length, SALT))) {
            for (int round = 0; round < 30; round++) {
                int start = (1 + random.nextInt(2)) * ResidentPart.CELL_BYTES - 1_000;
                compare(whole.slice("", start, 2_000), Arrays.copyOfRange(plain, start, start + 2_000), 10);
                assertThat(memory.balance().usedBytes()).isBetween(1L, ResidentPart.CELL_BYTES + 1_000L);
                memory.makeRoom();
            }
        }
        assertThat(memory.balance().usedBytes()).isZero();
    }

    private void compare(IndexInput whole, byte[] plain) throws IOException {
        compare(whole, plain, 200);
    }

    private void compare(IndexInput whole, byte[] plain, int rounds) throws IOException {
        for (int round = 0; round < rounds; round++) {
            int start = random.nextInt(plain.length + 1);
            int length = random.nextInt(plain.length - start + 1);
            ByteBuffer right = ByteBuffer.wrap(plain).slice(start, length).order(ByteOrder.LITTLE_ENDIAN);
            IndexInput slice = whole.slice("", start, length);
            for (int step = 0; step < 300 && length > 0; step++) {
                int at = random.nextInt(8) == 0
                        ? random.nextInt(length)
                        : Math.clamp(right.position() - random.nextInt(10), 0, length - 1);
                slice.seek(at);
                compareOneRead(random.nextInt(20) == 0 ? slice.clone() : slice, right.position(at));
            }
            slice.seek(Math.max(0, length - 7));
            assertThatThrownBy(slice::readLong).isInstanceOf(EOFException.class);
            slice.seek(length);
            assertThatThrownBy(() -> slice.seek(length + 1)).isInstanceOf(EOFException.class);
        }
    }

    private void compareOneRead(IndexInput in, ByteBuffer right) throws IOException {
        switch (right.remaining() < Long.BYTES ? 0 : random.nextInt(8)) {
            case 0 -> assertThat(in.readByte()).isEqualTo(right.get());
            case 1 -> assertThat(in.readShort()).isEqualTo(right.getShort());
            case 2 -> assertThat(in.readInt()).isEqualTo(right.getInt());
            case 3 -> assertThat(in.readLong()).isEqualTo(right.getLong());
            case 4 -> {
                int[] ints = new int[random.nextInt(Math.min(300, right.remaining() / Integer.BYTES))];
                in.readInts(ints, 0, ints.length);
                for (int value : ints) assertThat(value).isEqualTo(right.getInt());
            }
            case 5 -> {
                long[] longs = new long[random.nextInt(Math.min(150, right.remaining() / Long.BYTES))];
                in.readLongs(longs, 0, longs.length);
                for (long value : longs) assertThat(value).isEqualTo(right.getLong());
            }
            case 6 -> {
                float[] floats = new float[random.nextInt(Math.min(300, right.remaining() / Float.BYTES))];
                in.readFloats(floats, 0, floats.length);
                for (float value : floats)
                    assertThat(Float.floatToRawIntBits(value)).isEqualTo(right.getInt());
            }
            default -> {
                byte[] bytes = new byte[random.nextInt(Math.min(1_200, right.remaining()))];
                byte[] expected = bytes.clone();
                in.readBytes(bytes, 0, bytes.length);
                right.get(expected);
                assertThat(bytes).isEqualTo(expected);
            }
        }
        assertThat(in.getFilePointer()).isEqualTo(right.position());
    }

    @Test
    void aFailedReadLeavesNothingOfTheDamagedBlock() throws IOException {
        byte[] plain = randomBytes(2_000);
        byte[] sealed = seal(plain);
        CheckedInput in = (CheckedInput) SealedBlocks.open(input(sealed), plain.length, SALT);
        assertThat(in.readByte(5)).isEqualTo(plain[5]);
        sealed[600] ^= 1;
        for (int i = 0; i < 2; i++)
            assertThatThrownBy(() -> in.readLong(505)).isInstanceOf(CorruptIndexException.class);
        assertThat(in.readByte(5)).isEqualTo(plain[5]);
    }

    /** Such reads are served straight from the window, which a failed read has just filled with damaged bytes. */
    @Test
    void shortRunsOfBytesAreRightOrRefusedInAnyOrder() throws IOException {
        byte[] plain = randomBytes(2_000);
        byte[] sealed = seal(plain);
        CheckedInput in = (CheckedInput) SealedBlocks.open(input(sealed), plain.length, SALT);
        sealed[600] ^= 1;
        for (int round = 0; round < 3_000; round++) {
            byte[] run = new byte[1 + random.nextInt(30)];
            int at = random.nextInt(plain.length - run.length);
            if (at + run.length > 508 && at < 2 * 508) {
                assertThatThrownBy(() -> in.readBytes(at, run, 0, run.length))
                        .isInstanceOf(CorruptIndexException.class);
            } else {
                in.readBytes(at, run, 0, run.length);
                assertThat(run).isEqualTo(Arrays.copyOfRange(plain, at, at + run.length));
            }
        }
    }

    /** As when a disk loses a write, or puts it in the wrong place. */
    @Test
    void aWholeBlockFromElsewhereIsDamage() throws IOException {
        byte[] moved = seal(randomBytes(2_000));
        System.arraycopy(moved, 512, moved, 0, 512);
        byte[] empty = seal(randomBytes(2_000));
        Arrays.fill(empty, 0, 512, (byte) 0);
        for (IndexInput in : List.of(
                SealedBlocks.open(input(moved), 2_000, SALT),
                SealedBlocks.open(input(empty), 2_000, SALT),
                SealedBlocks.open(input(seal(randomBytes(2_000))), 2_000, SALT + 1)))
            assertThatThrownBy(in::readByte).isInstanceOf(CorruptIndexException.class);
    }

    private byte[] randomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    static byte[] seal(byte[] plain) throws IOException {
        ByteBuffersDataOutput out = new ByteBuffersDataOutput();
        SealedBlocks.Writer writer = new SealedBlocks.Writer(out, SALT);
        writer.copyBytes(new ByteArrayDataInput(plain), plain.length);
        writer.finish();
        return out.toArrayCopy();
    }

    static IndexInput input(byte[] bytes) {
        return new ByteBuffersIndexInput(
                new ByteBuffersDataInput(List.of(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN))), "test");
    }
}
