package io.sluice.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.script.batch.BatchProgram;
import io.sluice.script.batch.DocNumbers;
import io.sluice.script.batch.Expression;
import io.sluice.script.runtime.Doc;
import io.sluice.script.runtime.FieldValues;
import io.sluice.script.runtime.Run;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch gives each document the bits that the compiled script does, or says that it does not know. {@code -Dbatch.rounds=N} tries more. */
final class BatchFormTest {
    private static final int DOCS = 24;
    private static final String PARAMS = """
            {"n":3,"big":3000000000,"x":1.5,"on":true,"field":"price","list":[2,0.5],"map":{"a":7}}""";
    private static final Map<String, DocNumbers.Type> TYPES = Map.of(
            "sold",
            DocNumbers.Type.WHOLE,
            "price",
            DocNumbers.Type.DECIMAL,
            "new",
            DocNumbers.Type.FLAG,
            "listed",
            DocNumbers.Type.DATE);
    private static final double[] WHOLES = {
        0, 1, -1, 2, 7, -7, 1000, 16_777_217, 0x1p31 - 1, 0x1p31, 0x1p52 + 1, 0x1p62, Double.NaN
    };
    private static final double[] DECIMALS = {0, -0.0, 0.1, 1, 2.5, -2.5, 7, 1e-320, 1e39, 1e300, 3e9, Double.NaN};

    private final Random random = new Random(1);
    private final Map<String, double[]> columns = new HashMap<>();
    private final float[] scores = new float[DOCS];
    private final List<String> variables = new ArrayList<>();

    private record Input(String field, boolean isCount) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "_score * Math.log(2 + doc['sold'].value) / (1 + doc['price'].value / params.n)",
                "doc['sold'].size() == 0 ? 0 : doc[params.field].value * params.map.a / params.list[0]",
                "if (doc.containsKey('absent') && !doc['absent'].empty) return doc['absent'].value; return _score + 1",
                "double s = _score; if (doc['new'].value) { s *= 2 } else s += saturation(doc.sold.value, 10); return s",
                "decayNumericGauss(0, 1e10, 0, 0.5, doc['listed'].value.toInstant().toEpochMilli()) + doc['listed'].value.millis"
            })
    void usualScriptsRunInBatches(String source) {
        TYPES.keySet()
                .forEach(field -> columns.put(
                        field, random.ints(DOCS, 0, 50).asDoubleStream().toArray()));
        assertThat(compare(source)).isEqualTo(DOCS);
    }

    @Test
    void generatedScriptsAgree() {
        int rounds = Integer.getInteger("batch.rounds", 1_500);
        long known = 0;
        for (int round = 0; round < rounds; round++) {
            TYPES.forEach((field, type) -> {
                double[] among = type == DocNumbers.Type.DECIMAL ? DECIMALS : WHOLES;
                columns.put(
                        field,
                        random.ints(DOCS, 0, among.length)
                                .mapToDouble(i -> among[i])
                                .toArray());
            });
            for (int doc = 0; doc < DOCS; doc++) scores[doc] = random.nextInt(4) * random.nextFloat();
            variables.clear();
            known += compare(statements(2) + pick("", "return ") + number(3));
        }
        assertThat(known).isGreaterThan((long) rounds * DOCS / 5);
    }

    /** Returns how many results the batch knew. */
    private int compare(String source) {
        Script script = new Script(source, PARAMS);
        Compiled compiled;
        try {
            compiled = script.compile(Purpose.NUMBER);
        } catch (SluiceException mistake) {
            return 0;
        }
        Run run = new Run(0, _ -> {});
        run.params = JsonValues.params(script, true);
        Expression expression = compiled.inBatches(run.params, new Inputs());
        BatchProgram program = expression == null ? null : BatchProgram.of(expression);
        if (program == null) return 0;

        program.reserve(DOCS);
        for (BatchProgram.Register register : program.inputs()) {
            Input input = (Input) register.name();
            double[] values = columns.get(input.field);
            for (int i = 0; i < DOCS; i++)
                register.lanes()[i] = input.isCount ? (Double.isNaN(values[i]) ? 0 : 1) : values[i];
        }
        program.begin(DOCS);
        double[] lowest = program.finish(0, DOCS).clone();
        double[] highest = program.finish(3, DOCS).clone();
        double[] results = program.finish(scores, DOCS);

        int known = 0;
        run.doc = new Fields();
        for (int doc = 0; doc < DOCS; doc++) {
            if (program.isMonotone() && Double.isFinite(lowest[doc]) && Double.isFinite(highest[doc]))
                assertThat(results[doc] + 0.0)
                        .as(source)
                        .isBetween(
                                Math.min(lowest[doc], highest[doc]) + 0.0, Math.max(lowest[doc], highest[doc]) + 0.0);
            if (Double.isNaN(results[doc])) continue;
            run.doc.moveTo(doc);
            run.score = scores[doc];
            String expected;
            try {
                expected = String.valueOf(new Runner(compiled, run).number(0));
            } catch (SluiceException failure) {
                expected = failure.reason();
            }
            assertThat(String.valueOf(results[doc])).as(source).isEqualTo(expected);
            known++;
        }
        return known;
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String statements(int depth) {
        StringBuilder text = new StringBuilder();
        for (int left = random.nextInt(3); left > 0; left--) {
            int kind = random.nextInt(depth > 0 ? 4 : 2);
            if (kind == 0 || (kind == 1 && variables.isEmpty())) {
                String type = pick("def", "def", "double", "double", "float", "long", "int");
                String cast = type.startsWith("d") ? "" : "(" + type + ")";
                text.append(type + " v" + variables.size() + " = " + cast + "(" + number(2) + ");");
                variables.add("v" + variables.size());
            } else if (kind == 1) {
                text.append(
                        pick(variables.toArray(String[]::new)) + pick("=", "+=", "-=", "*=", "/=") + number(1) + ";");
            } else {
                text.append("if (" + condition(1) + ")" + block(depth - 1, true));
                if (kind == 3) text.append("else" + block(depth - 1, false));
            }
        }
        return text.toString();
    }

    private String block(int depth, boolean mayReturn) {
        int outer = variables.size();
        String text = statements(depth) + (mayReturn && random.nextInt(3) == 0 ? "return " + number(2) + ";" : "");
        variables.subList(outer, variables.size()).clear();
        return "{" + text + "}";
    }

    private String number(int depth) {
        return switch (random.nextInt(depth == 0 ? 4 : 12)) {
            case 0 -> pick("0", "1", "2", "7", "-3", "2147483647", "5L", "0.1f", "0.5", "-0.0", "16777217");
            case 1 -> pick("_score", "_score", "params.n", "params.big", "params['x']", "params.list[1]");
            case 2 ->
                pick("doc['sold'].value", "doc['price'].value", "doc['sold'].size()", "doc['listed'].value.millis");
            case 3 -> variables.isEmpty() ? "_score" : pick(variables.toArray(String[]::new));
            case 4, 5, 6, 7 ->
                "(" + number(depth - 1) + pick(" + ", " - ", " * ", " / ", " % ") + number(depth - 1) + ")";
            case 8 -> "(" + condition(depth - 1) + " ? " + number(depth - 1) + " : " + number(depth - 1) + ")";
            case 9 -> pick("(int)", "(long)", "(float)", "(double)", "(def)", "-") + "(" + number(depth - 1) + ")";
            case 10 ->
                "Math." + pick("abs", "signum", "floor", "ceil", "sqrt", "exp", "log", "log10", "log1p") + "("
                        + number(depth - 1) + ")";
            default ->
                pick(
                                "Math.min(",
                                "Math.max(",
                                "Math.pow(",
                                "saturation(",
                                "sigmoid(2,",
                                "decayNumericLinear(1,5,2,",
                                "decayNumericExp(1,5,2,",
                                "decayNumericGauss(1,5,2,")
                        + number(depth - 1) + "," + number(depth - 1) + ")";
        };
    }

    private String condition(int depth) {
        return switch (random.nextInt(depth == 0 ? 3 : 5)) {
            case 0 ->
                pick(
                        "doc['new'].value",
                        "doc['sold'].empty",
                        "!doc['price'].isEmpty()",
                        "params.on",
                        "doc['new'].value == params.on");
            case 1, 2 -> number(depth) + pick(" < ", " <= ", " > ", " >= ", " == ", " != ") + number(0);
            case 3 -> "(" + condition(depth - 1) + pick(" && ", " || ") + condition(depth - 1) + ")";
            default -> "!(" + condition(depth - 1) + ")";
        };
    }

    private static final class Inputs implements DocNumbers {
        @Override
        public Type typeOf(String field) {
            return TYPES.getOrDefault(field, Type.UNMAPPED);
        }

        @Override
        public Expression count(String field) {
            return Expression.input(new Input(field, true));
        }

        @Override
        public Expression first(String field) {
            return Expression.input(new Input(field, false));
        }

        @Override
        public Expression among(String field, List<String> texts, boolean firstOnly) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Expression metresTo(String field, double latitude, double longitude) {
            throw new UnsupportedOperationException();
        }
    }

    private final class Fields extends Doc {
        @Override
        public boolean containsKey(Object name) {
            return TYPES.containsKey(name);
        }

        @Override
        protected FieldValues open(Object name) {
            return new FieldValues() {
                private double value;

                @Override
                protected void moveTo(int doc) {
                    value = columns.get(name)[doc];
                    count = Double.isNaN(value) ? 0 : 1;
                }

                @Override
                public Object first() {
                    if (count == 0) throw none();
                    return switch (TYPES.get(name)) {
                        case WHOLE -> (Object) (long) value;
                        case FLAG -> value != 0;
                        case DATE -> Instant.ofEpochMilli((long) value).atZone(ZoneOffset.UTC);
                        default -> value;
                    };
                }

                @Override
                public Object get(int index) {
                    return first();
                }
            };
        }
    }
}
