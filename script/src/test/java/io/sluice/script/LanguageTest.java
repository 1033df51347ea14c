package io.sluice.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.script.library.Library;
import io.sluice.script.library.Member;
import io.sluice.script.runtime.Run;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

final class LanguageTest {
    static List<String[]> cases() throws IOException {
        try (InputStream in = LanguageTest.class.getResourceAsStream("language.txt")) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .skip(1)
                    .map(line -> line.split(" ⇒ ", -1))
                    .toList();
        }
    }

    @TestFactory
    Stream<DynamicTest> scriptsGiveTheirResultsOrErrors() throws IOException {
        return cases().stream()
                .map(each -> DynamicTest.dynamicTest(each[0], () -> {
                    if (each[1].contains(" error at "))
                        assertThat(Evaluation.of(each[0])).startsWith(each[1]);
                    else assertThat(Evaluation.of(each[0])).isEqualTo(each[1]);
                }));
    }

    @Test
    void anErrorHasOpenSearchsForm() {
        SluiceException failure =
                new SluiceException(400, "script_exception", Evaluation.of("int a = 1;\nreturn a / 0"));
        assertThat(ScriptErrors.describe(ScriptErrors.inUpdate(failure))).hasToString("""
                {"type":"illegal_argument_exception","reason":"failed to execute script","caused_by":{"type":"script_exception",\
                "reason":"runtime error","script_stack":["int a = 1; return a / 0","                    ^---- HERE"],\
                "script":"int a = 1;\\nreturn a / 0","lang":"painless","position":{"offset":20,"start":0,"end":23},\
                "caused_by":{"type":"arithmetic_exception","reason":"/ by zero"}}}""");
    }

    /** Every row of the table must link and verify, both for a known type and for a def. */
    @Test
    void everyMethodCanBeCalled() {
        for (Member member : Library.all()) {
            String arguments =
                    member.parameters().stream().map(_ -> "params.no").collect(Collectors.joining(",", "(", ")"));
            String owner = member.owner().getSimpleName();
            boolean isNamed = Library.type(owner) == member.owner();
            List<String> calls = new ArrayList<>();
            if (!member.isStatic()) calls.add("params.no." + member.name() + arguments);
            if (isNamed && member.name().equals(Member.NEW)) calls.add("new " + owner + arguments);
            else if (isNamed)
                calls.add(
                        (member.isStatic() ? owner : "((" + owner + ") params.no)") + "." + member.name() + arguments);
            for (String call : calls)
                assertThat(Evaluation.of(call + "; 1")).as(call).doesNotStartWith("compile error");
        }
    }

    /** A script gets hold of values only from these methods, so these are all the types that it can meet. */
    @Test
    void noMethodGivesAWayOut() {
        for (Member member : Library.all()) {
            Class<?> result = member.result().isArray() ? member.result().componentType() : member.result();
            assertThat(result.getPackageName())
                    .as(member.toString())
                    .matches("java\\.(lang|util|time.*)|io\\.sluice\\.script\\..*");
            assertThat(result)
                    .isNotIn(Class.class, ClassLoader.class, Thread.class, Runtime.class, Module.class, Run.class);
        }
    }
}
