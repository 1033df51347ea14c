package io.sluice.rest.search;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.search.view.FixedViews;
import io.sluice.search.view.FixedViews.Kind;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The views that a request is to close. Spring Data sends the ids of all of a scroll's pages, so they are read one at a time. */
final class ViewIds {
    static final String ALL = "_all";
    private static final int MAX_VIEWS = 1_000;

    /** No memory is claimed for an id, so one must not be as long as the body. */
    private static final JsonFactory SHORT_TEXTS = Json.MAPPER
            .getFactory()
            .rebuild()
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxStringLength(1 << 16).build())
            .build();

    private final Kind kind;
    private final String name;
    private final Set<String> views = new LinkedHashSet<>();

    private ViewIds(Kind kind, String name) {
        this.kind = kind;
        this.name = name;
    }

    /** Each view once, or just {@link #ALL}. The body's member of that name outranks the parameter. */
    static List<String> of(RestRequest request, Kind kind, String name) {
        var ids = new ViewIds(kind, name);
        try (JsonParser body = SHORT_TEXTS.createParser(request.body())) {
            if (body.nextToken() != null) ids.read(body);
        } catch (IOException e) {
            throw Json.malformed(e);
        }
        if (ids.views.isEmpty()) request.list(name).forEach(ids::add);
        if (ids.views.isEmpty()) throw ids.wrongNumber();
        if (ids.views.size() > 1 && ids.views.contains(ALL))
            throw SluiceException.illegalArgument("[" + name + "] cannot have other ids beside [" + ALL + "]");
        return List.copyOf(ids.views);
    }

    private void read(JsonParser body) throws IOException {
        if (!body.isExpectedStartObjectToken()) throw SluiceException.parsing("the request body must be a JSON object");
        for (String member = body.nextFieldName(); member != null; member = body.nextFieldName()) {
            if (!member.equals(name)) throw SluiceException.parsing("[" + name + "] does not support [" + member + "]");
            if (body.nextToken() == JsonToken.START_ARRAY) {
                while (body.nextToken() != JsonToken.END_ARRAY) readOne(body);
            } else {
                readOne(body);
            }
        }
        if (body.nextToken() != null) throw SluiceException.parsing("malformed JSON: text follows the value");
    }

    private void readOne(JsonParser body) throws IOException {
        if (body.currentToken().isStructStart())
            throw SluiceException.illegalArgument("[" + name + "] must be an id or an array of ids");
        if (body.currentToken() != JsonToken.VALUE_NULL) add(body.getText());
    }

    private void add(String id) {
        views.add(kind == Kind.SCROLL && !id.equals(ALL) ? FixedViews.viewOf(id, kind) : id);
        if (views.size() > MAX_VIEWS) throw wrongNumber();
    }

    private SluiceException wrongNumber() {
        return SluiceException.invalid("[" + name + "] needs from 1 to " + MAX_VIEWS + " ids");
    }
}
