package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.SynonymSets;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.CompiledSynonyms;
import io.sluice.mapping.analysis.Edition;
import io.sluice.mapping.analysis.SynonymSet;
import io.sluice.mapping.analysis.SynonymSource;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The versions of sets of synonyms that this node has compiled. Each is compiled and counted once for all analyzers that have the same
 * steps up to its filter, whatever follows that. Compiling claims its memory as it goes, and stops where there is none. Thread-safe.
 */
final class CompiledSets {
    /** @param tags of the sets that the steps name, in their order. The last is the one that is compiled */
    record Key(Edition edition, List<JsonNode> steps, List<Long> tags) {
        static Key of(Edition edition, List<JsonNode> steps, Map<String, Long> tagsByName) {
            List<Long> tags = steps.stream()
                    .filter(step -> step.hasNonNull(SynonymSets.OPTION))
                    .map(step -> tagsByName.get(step.get(SynonymSets.OPTION).asText()))
                    .map(Objects::requireNonNull)
                    .toList();
            return new Key(edition, steps, tags);
        }
    }

    private final BiFunction<Long, MemoryClaim, CompletableFuture<byte[]>> contents;
    private final MemoryBudget budget;
    private final Map<Key, Shared> byKey = new HashMap<>();

    /** @param contents reads the attachment with a tag, at the cost of a claim */
    CompiledSets(BiFunction<Long, MemoryClaim, CompletableFuture<byte[]>> contents, MemoryBudget budget) {
        this.contents = contents;
        this.budget = budget;
    }

    /** It counts until the holder is closed. This blocks while it is read and compiled. */
    Shared lease(Key key, SynonymSource.Compiler compiler, MemoryClaim holder) {
        Shared shared;
        boolean isFirst;
        synchronized (this) {
            shared = byKey.computeIfAbsent(key, Shared::new);
            isFirst = shared.holders++ == 0;
        }
        if (!holder.keep(shared)) shared.end();
        if (isFirst) shared.compileWith(compiler);
        var _ = shared.compiled();
        return shared;
    }

    /** For one request, which counts the result itself if it has to be made. This blocks too. */
    CompiledSynonyms borrow(Key key, SynonymSource.Compiler compiler) {
        Shared shared = ifCompiled(key);
        if (shared != null) return shared.compiled();
        try (MemoryClaim claim = budget.open()) {
            return compile(key, compiler, claim);
        }
    }

    private synchronized @Nullable Shared ifCompiled(Key key) {
        Shared shared = byKey.get(key);
        return shared != null && shared.result.isDone() ? shared : null;
    }

    private CompiledSynonyms compile(Key key, SynonymSource.Compiler compiler, MemoryClaim claim) {
        byte[] content;
        try {
            content = Failures.await(contents.apply(key.tags.getLast(), claim));
        } catch (SluiceException e) {
            if (e.status() != 404) throw e;
            throw new SluiceException(
                    503,
                    "search_phase_execution_exception",
                    "the synonyms set ["
                            + key.steps.getLast().path(SynonymSets.OPTION).asText()
                            + "] has been replaced, and its earlier version is gone");
        }
        Iterable<String> rules =
                () -> SynonymSet.rulesIn(content).map(SynonymSet.Rule::synonyms).iterator();
        return AnalysisMeter.weighing(_ -> {}, () -> compiler.compile(rules, claim::add));
    }

    final class Shared implements MemoryClaim.Lease {
        final Key key;
        private final MemoryClaim claim = budget.open();
        private final CompletableFuture<CompiledSynonyms> result = new CompletableFuture<>();
        private int holders;

        private Shared(Key key) {
            this.key = key;
        }

        private void compileWith(SynonymSource.Compiler compiler) {
            try {
                CompiledSynonyms compiled = compile(key, compiler, claim);
                claim.force(compiled.heapBytes() - claim.bytes());
                result.complete(compiled);
            } catch (RuntimeException e) {
                drop();
                result.completeExceptionally(e);
            }
        }

        CompiledSynonyms compiled() {
            return Failures.await(result);
        }

        @Override
        public long bytes() {
            return claim.bytes();
        }

        @Override
        public void end() {
            synchronized (CompiledSets.this) {
                if (--holders == 0) drop();
            }
        }

        private void drop() {
            synchronized (CompiledSets.this) {
                byKey.remove(key, this);
                claim.close();
            }
        }
    }
}
