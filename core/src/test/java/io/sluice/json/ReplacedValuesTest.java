package io.sluice.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacedValuesTest {
    private static final RawJson NEW = RawJson.of("49.90");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'a':777}",
                "{'a':777,'b':'x, '}",
                "{ 'b' :\t[1 , {'a': 2} ] ,\r\n'a'  : 777 , 'c':{ } ,'d': null\n}",
                "{'é':'\\'','\\u0061':777,'\\u00e9x':1e3,'q\\'':true,'😀':'' ,'':-0.0 }",
                "{'x':1, 'a':777,'y' :2}"
            })
    void onlyTheValueChangesOrTheObjectIsWrittenAsAPartialUpdateWould(String text) {
        String source = text.replace('\'', '"');
        RawJson object = RawJson.of(source);
        assertThat(object.withValues((name, _) -> name.equals("a") ? NEW : null, false))
                .hasToString(source.replace("777", "49.90"));
        Map<String, RawJson> members = object.members();
        members.put("a", NEW);
        assertThat(object.withValues((name, _) -> name.equals("a") ? NEW : null, true))
                .hasToString(RawJson.object(members).toString());
    }
}
