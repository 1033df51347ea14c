package io.sluice.script;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.script.batch.DocNumbers;
import io.sluice.script.batch.Expression;
import io.sluice.script.compile.Compiler;
import io.sluice.script.compile.Mistake;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A script's source, compiled for one purpose. Threads share it. */
public final class Compiled {
    private record Key(String source, Purpose purpose) {}

    /** What a class takes beside its bytes, most of it outside the heap. */
    private static final int CLASS_BYTES = 8 << 10;

    /** Room for about 1,500 ordinary scripts. Classes belong to the process, so its nodes share them. */
    private static final Cache<Key, Compiled> CACHE = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(16 << 20)
            .weigher((Key key, Compiled compiled) -> CLASS_BYTES + key.source().length() + compiled.result.classBytes())
            .build();

    /** A parse tree takes hundreds of times its text. */
    private static final Semaphore COMPILING = new Semaphore(2);

    final String source;
    final Compiler.Result result;

    private Compiled(Key key) {
        this.source = key.source();
        COMPILING.acquireUninterruptibly();
        try {
            this.result = Compiler.compile(source, key.purpose().result, key.purpose().variables);
        } catch (Mistake mistake) {
            throw ScriptErrors.of(
                    "compile",
                    source,
                    mistake.offset(),
                    "illegal_argument_exception",
                    String.valueOf(mistake.getMessage()));
        } finally {
            COMPILING.release();
        }
    }

    static Compiled of(String source, Purpose purpose) {
        return CACHE.get(new Key(source, purpose), Compiled::new);
    }

    /** Whether it reads the clock or random numbers, so that its results must not be kept. */
    public boolean varies() {
        return result.varies();
    }

    public boolean usesScore() {
        return result.usesScore();
    }

    /** Null if it must run for one document at a time. */
    public @Nullable Expression inBatches(Map<String, ?> params, DocNumbers doc) {
        return result.batchForm() == null ? null : result.batchForm().with(params, doc);
    }
}
