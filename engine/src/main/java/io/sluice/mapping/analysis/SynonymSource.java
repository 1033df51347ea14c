package io.sluice.mapping.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.LongConsumer;

/** One version of each set of synonyms that an index's analysis names. */
public interface SynonymSource {
    /** For all that an index does but answer queries. Every set is empty. */
    SynonymSource NONE = (_, _, compiler) -> compiler.compile(List.of(), _ -> {});

    /** Compiles rules for one filter, behind the steps of one analyzer. */
    interface Compiler {
        /** The claim is told of each further amount of memory before it is taken, and may throw. */
        CompiledSynonyms compile(Iterable<String> rules, LongConsumer claim);
    }

    /** The steps are the definitions of the filter and of all before it. Compilers with equal ones make the same of a set. */
    CompiledSynonyms compiled(String name, List<JsonNode> steps, Compiler compiler);
}
