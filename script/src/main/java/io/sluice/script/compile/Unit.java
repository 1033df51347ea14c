package io.sluice.script.compile;

import io.sluice.script.runtime.Program;
import io.sluice.script.runtime.Run;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The class that a script becomes, while its methods are gathered. */
final class Unit {
    private static final ClassDesc NAME = ClassDesc.of(Unit.class.getPackageName(), "Compiled");
    private static final ClassDesc PROGRAM = Types.descriptor(Program.class);
    private static final ClassFile FORMAT = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
            ClassHierarchyResolver.ofClassLoading(Unit.class.getClassLoader())));

    /** A method that takes the run, and then those parameters. */
    record Function(String method, Class<?> result, List<Class<?>> parameters) {
        MethodTypeDesc descriptor() {
            return Types.descriptor(result, parameters).insertParameterTypes(0, Types.descriptor(Run.class));
        }

        Code call(Code arguments) {
            return Code.of(Code.PROGRAM, Code.RUN, arguments)
                    .then(result, out -> out.invokevirtual(NAME, method, descriptor()));
        }
    }

    /** Whether the script reads the clock or random numbers. */
    boolean varies;

    private final Map<Function, Code> methods = new LinkedHashMap<>();
    private final Map<String, Function> functions = new HashMap<>();
    private final List<Function> lambdas = new ArrayList<>();
    private final Map<String, Integer> fields = new HashMap<>();
    private int depth;

    void descend(Token at) {
        Syntax.requireShallow(++depth, at);
    }

    /** The number of a field that the script names. */
    int numberOf(String field) {
        return fields.computeIfAbsent(field, _ -> fields.size());
    }

    void ascend() {
        depth--;
    }

    Function declare(Token name, Class<?> result, List<Class<?>> parameters) {
        Function function = new Function("function" + functions.size(), result, parameters);
        if (functions.putIfAbsent(name.getText() + "/" + parameters.size(), function) != null)
            throw new Mistake(
                    name,
                    "function [" + name.getText() + "] is already defined with " + parameters.size() + " parameters");
        return function;
    }

    @Nullable
    Function function(String name, int arguments) {
        return functions.get(name + "/" + arguments);
    }

    void define(Function function, Code code) {
        methods.put(function, code);
    }

    Function addSite(List<Class<?>> parameters, Code code) {
        Function site = new Function("site" + methods.size(), Types.DEF, parameters);
        define(site, code);
        return site;
    }

    /** Returns its number. */
    int addLambda(Code code) {
        lambdas.add(new Function("lambda" + lambdas.size(), Types.DEF, Lambdas.PARAMETERS));
        define(lambdas.getLast(), code);
        return lambdas.size() - 1;
    }

    byte[] toBytes() {
        return FORMAT.build(NAME, type -> {
            type.withSuperclass(PROGRAM).withFlags(ClassFile.ACC_FINAL);
            type.withMethodBody(
                    ConstantDescs.INIT_NAME,
                    ConstantDescs.MTD_void,
                    0,
                    out -> out.aload(0)
                            .invokespecial(PROGRAM, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void)
                            .return_());
            methods.forEach((method, code) ->
                    type.withMethodBody(method.method(), method.descriptor(), ClassFile.ACC_PUBLIC, code::write));
            if (lambdas.isEmpty()) return;
            MethodTypeDesc byNumber =
                    Types.descriptor(Types.DEF, List.of(int.class, Object[].class, Types.DEF, Types.DEF, Run.class));
            type.withMethodBody("lambda", byNumber, ClassFile.ACC_PUBLIC, this::writeLambdaSwitch);
        });
    }

    private void writeLambdaSwitch(CodeBuilder out) {
        List<SwitchCase> cases = IntStream.range(0, lambdas.size())
                .mapToObj(number -> SwitchCase.of(number, out.newLabel()))
                .toList();
        out.aload(0)
                .aload(5)
                .aload(2)
                .aload(3)
                .aload(4)
                .iload(1)
                .tableswitch(cases.getFirst().target(), cases);
        for (SwitchCase each : cases) {
            Function lambda = lambdas.get(each.caseValue());
            out.labelBinding(each.target())
                    .invokevirtual(NAME, lambda.method(), lambda.descriptor())
                    .areturn();
        }
    }
}
