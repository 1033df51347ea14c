package io.sluice.script.compile;

import java.lang.classfile.TypeKind;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Something that can be read, and perhaps assigned to. Either may be done twice without evaluating anything again. */
record Variable(Code load, @Nullable UnaryOperator<Code> storer) {
    static Variable inSlot(Class<?> type, int slot) {
        TypeKind kind = Types.kind(type);
        return new Variable(
                new Code(type, out -> out.loadLocal(kind, slot)),
                value -> value.then(void.class, out -> out.storeLocal(kind, slot)));
    }

    Class<?> type() {
        return load.type();
    }

    /** The value must have its type. */
    Code store(Code value) {
        return Objects.requireNonNull(storer).apply(value);
    }
}
