package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser.IndexExpressionContext;
import io.sluice.script.library.Library;
import io.sluice.script.library.Member;
import io.sluice.script.runtime.Doc;
import io.sluice.script.runtime.ElementAccess;
import io.sluice.script.runtime.FieldValues;
import io.sluice.script.runtime.Run;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Constants, and the fields and elements of values. Each use of the variables that it returns evaluates their owner and key again. */
final class Members {
    private static final List<Class<?>> GET_FIELD = List.of(Types.DEF, String.class);
    private static final List<Class<?>> SET_FIELD = List.of(Types.DEF, String.class, Types.DEF, Run.class);
    private static final List<Class<?>> GET_ELEMENT = List.of(Types.DEF, Types.DEF, Run.class);
    private static final List<Class<?>> SET_ELEMENT = List.of(Types.DEF, Types.DEF, Types.DEF, Run.class);

    private Members() {}

    static Code constant(Class<?> owner, Token name) {
        Field field = Library.constant(owner, name.getText());
        if (field == null)
            throw new Mistake(name, "[" + Types.name(owner) + "] has no constant [" + name.getText() + "]");
        return new Code(
                field.getType(),
                out -> out.getstatic(Types.descriptor(owner), field.getName(), Types.descriptor(field.getType())));
    }

    /** {@code owner.name} is a getter if the owner has one, and otherwise a map's key. */
    static Variable field(Code owner, Token name, Token at, Body body) {
        String text = name.getText();
        Class<?> type = owner.type();
        Code mark = body.mark(at);
        if (type.isArray() && text.equals("length"))
            return new Variable(Code.of(owner, mark).then(int.class, CodeBuilder::arraylength), null);

        String property = Character.toUpperCase(text.charAt(0)) + text.substring(1);
        List<Member> getters = new ArrayList<>(Library.methods("get" + property, 0));
        getters.addAll(Library.methods("is" + property, 0));
        Code key = Literals.string(text);
        Member known = type == Types.DEF ? null : Calls.pick(getters, type);
        if (known != null) return new Variable(Calls.invoke(known, List.of(owner), mark, body.unit), null);
        if (type != Types.DEF && !Map.class.isAssignableFrom(type))
            throw new Mistake(name, "[" + Types.name(type) + "] has no field [" + text + "]");

        Code load = type != Types.DEF
                ? lookUp(owner, key, key, mark, body)
                : Calls.dispatch(
                        getters,
                        owner,
                        List.of(),
                        mark,
                        body.unit,
                        value -> Code.call(ElementAccess.class, "field", Types.DEF, GET_FIELD, value, key));
        return new Variable(
                load,
                value -> Code.call(
                        ElementAccess.class, "setField", void.class, SET_FIELD, owner, key, value, mark, Code.RUN));
    }

    static Token bracket(IndexExpressionContext index) {
        return ((TerminalNode) index.getChild(1)).getSymbol();
    }

    static Variable element(Code owner, Code key, Token at, Body body) {
        Class<?> type = owner.type();
        Code mark = body.mark(at);
        if (type.isArray()) {
            Class<?> element = type.componentType();
            Code length = Code.of(owner, body.convert(key, int.class, at), mark)
                    .then(int.class, out -> out.swap().dup_x1().arraylength());
            Code place = Code.call(ElementAccess.class, "index", int.class, List.of(int.class, int.class), length);
            return new Variable(
                    place.then(element, out -> out.arrayLoad(Types.kind(element))),
                    value -> Code.of(place, value).then(void.class, out -> out.arrayStore(Types.kind(element))));
        }
        boolean isMap = Map.class.isAssignableFrom(type);
        if (type != Types.DEF && !isMap && !List.class.isAssignableFrom(type))
            throw new Mistake(at, "[" + Types.name(type) + "] has no elements");
        Code boxed = body.box(key, at);
        Code load = type == Doc.class || (isMap && key.constant() != null)
                ? lookUp(owner, key, boxed, mark, body)
                : Code.call(ElementAccess.class, "element", Types.DEF, GET_ELEMENT, owner, boxed, mark, Code.RUN);
        return new Variable(
                load,
                value -> Code.call(
                        ElementAccess.class,
                        "setElement",
                        void.class,
                        SET_ELEMENT,
                        owner,
                        boxed,
                        value,
                        mark,
                        Code.RUN));
    }

    /** A call in the script's own code, where the JIT compiler sees only one kind of map. */
    private static Code lookUp(Code map, Code key, Code boxed, Code mark, Body body) {
        if (map.type() == Doc.class
                && key.constant() instanceof String name
                && body.unit.numberOf(name) < Doc.NUMBERED) {
            MethodTypeDesc numbered = Types.descriptor(FieldValues.class, List.of(String.class, int.class));
            return Code.of(map, key, Code.literal(body.unit.numberOf(name)), mark)
                    .then(Types.DEF, out -> out.invokevirtual(Types.descriptor(Doc.class), "get", numbered));
        }
        MethodTypeDesc get = Types.descriptor(Types.DEF, List.of(Types.DEF));
        return Code.of(map, boxed, mark)
                .then(Types.DEF, out -> out.invokeinterface(Types.descriptor(Map.class), "get", get));
    }
}
