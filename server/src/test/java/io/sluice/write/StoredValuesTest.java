package io.sluice.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.json.Json;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import io.sluice.script.Rewriter;
import io.sluice.script.Script;
import io.sluice.script.ScriptErrors;
import io.sluice.script.runtime.Run;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StoredValuesTest {
    private static final String MARK = "zq9mark";

    private static final List<String> VALUES = List.of(
            "'X?'",
            "['X?',1]",
            "{'a':'X'}",
            "{'lat':'X','lon':1}",
            "{'gte':'X'}",
            "{'type':'X','coordinates':[1,2]}",
            "{'input':'X','weight':'X'}",
            "'" + "X".repeat(10_000) + "'");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'text'",
                "'keyword'",
                "'long'",
                "'unsigned_long'",
                "'byte'",
                "'binary'",
                "'geo_point'",
                "'geo_shape'",
                "'knn_vector','dimension':2",
                "'completion'",
                "'rank_feature'",
                "'rank_features'",
                "'double'",
                "'scaled_float','scaling_factor':10",
                "'boolean'",
                "'ip'",
                "'date'",
                "'integer_range'",
                "'date_range'",
                "'ip_range'",
                "'object'",
                "'nested'",
                "'search_as_you_type'",
                "'token_count','analyzer':'standard'"
            })
    void noFieldsRefusalQuotesItsValue(String type) {
        IndexMetadata index = IndexSettings.parse(Json.object()).newIndex("items", "uuid", 0, (ObjectNode)
                Json.parse(bytes("{'properties':{'home':{'type':" + type + "}}}")));
        Schema schema = Schema.of(index.settings(), index.mappings());
        List<SluiceException> refusals = VALUES.stream()
                .map(value -> catchThrowableOfType(
                        SluiceException.class,
                        () -> DocumentParser.parse(schema, "1", bytes("{'home':" + value + "}"))))
                .filter(refusal -> refusal != null)
                .map(StoredValues::withheldFrom)
                .toList();

        assertThat(refusals)
                .isNotEmpty()
                .allSatisfy(
                        refusal -> assertThat(refusal.reason()).contains("home").doesNotContain(MARK));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Integer.parseInt(ctx._source.name)",
                "if (ctx._source.name == 'zq9mark') ctx._source.none.length()",
                "ctx.op = ctx._source.name",
                "ctx[ctx._source.name] = 1"
            })
    void noScriptsFailureQuotesAValueOrTheScript(String source) {
        SluiceException failure = catchThrowableOfType(
                SluiceException.class,
                () -> Rewriter.forMany(Script.parse(Json.object().put("source", source), id -> id), _ -> true)
                        .rewrite(
                                new HashMap<>(Map.of("op", "index")),
                                bytes("{'name':'X'}"),
                                new Run(0, _ -> {}),
                                0,
                                _ -> {})
                        .requireKnownContext());

        for (SluiceException each : List.of(failure, ScriptErrors.inUpdate(failure))) {
            SluiceException withheld = StoredValues.withheldFrom(each);
            assertThat(each.reason()).contains(MARK);
            assertThat(Errors.body(withheld).toString()).doesNotContain(MARK);
            assertThat(Errors.cause(withheld).findPath("offset"))
                    .isEqualTo(Errors.cause(each).findPath("offset"));
            assertThat(StoredValues.withheldFrom(withheld).reason()).isEqualTo(withheld.reason());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            400 | illegal_argument_exception | the alias has index routing associated with it [a], and was provided with [X] | the alias has
            400 | illegal_argument_exception | [require_alias] request flag is [true] and [X] is not an alias | The rest
            400 | action_request_validation_exception | Validation Failed: 1: id [X] is too long | Validation Failed: 1: id.
            400 | parse_exception | failed to parse date field [X] with format [y] | failed to parse date field.
            400 | a_new_exception | it doesn't take 'X' | it doesn't take.
            400 | a_new_exception | not a number: X | not a number.
            403 | security_exception | no permissions for "X" | no permissions for.
            404 | index_not_found_exception | no such index [X] | no such index.
            500 | exception | java.lang.NumberFormatException: X | java.lang.NumberFormatException.
            """)
    void aReasonThatIsNotKnownToBeSafeEndsWhereItFirstQuotes(int status, String type, String reason, String start) {
        SluiceException withheld =
                StoredValues.withheldFrom(new SluiceException(status, type, reason.replace("X", MARK)));

        assertThat(withheld.reason()).startsWith(start).doesNotContain(MARK);
        assertThat(StoredValues.withheldFrom(withheld).reason()).isEqualTo(withheld.reason());
    }

    private static byte[] bytes(String text) {
        return text.replace('\'', '"').replace("X", MARK).getBytes(StandardCharsets.UTF_8);
    }
}
