package io.sluice.rest.admin.cat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.source.Wildcards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of one {@code _cat} endpoint over rows of type R. Immutable. */
record Table<R>(List<Column<R>> columns) {
    static final List<String> PARAMS = List.of("format", "v", "h", "s", "help", "bytes", "time");

    /** Its first name is its heading, and the others are short forms. */
    record Column<R>(List<String> names, boolean shown, String meaning, Function<R, @Nullable Object> value) {}

    /** A column under the name by which it was asked for. */
    private record Heading<R>(String name, Column<R> column) {}

    Table() {
        this(List.of());
    }

    /** Adds a column that is shown by default. Its names are separated by spaces. */
    Table<R> show(String names, String meaning, Function<R, @Nullable Object> value) {
        return with(new Column<>(List.of(names.split(" ", -1)), true, meaning, value));
    }

    /** Adds a column that is shown only when {@code h} names it. */
    Table<R> offer(String names, String meaning, Function<R, @Nullable Object> value) {
        return with(new Column<>(List.of(names.split(" ", -1)), false, meaning, value));
    }

    private Table<R> with(Column<R> column) {
        return new Table<>(Stream.concat(columns.stream(), Stream.of(column)).toList());
    }

    RestResponse render(RestRequest request, List<R> rows) {
        if (request.flag("help", false)) return help();
        List<Heading<R>> headings = headings(request);
        List<R> sorted = rows.stream().sorted(order(request.list("s"))).toList();
        Cells cells = Cells.of(request);
        if (request.choice("format", List.of("text", "txt", "json")).equals("json"))
            return json(headings, sorted, cells);
        return text(headings, sorted, cells, request.flag("v", false));
    }

    /** Whether the request shows one of the columns with these headings, or sorts by one. */
    boolean uses(RestRequest request, Set<String> wanted) {
        return Stream.concat(
                        headings(request).stream().map(Heading::column),
                        request.list("s").stream().map(this::sortedBy))
                .anyMatch(column -> wanted.contains(column.names().getFirst()));
    }

    private Column<R> sortedBy(String key) {
        return named(key.replaceFirst(":(asc|desc)$", ""));
    }

    private List<Heading<R>> headings(RestRequest request) {
        List<Heading<R>> headings = new ArrayList<>();
        for (String name : request.list("h")) {
            if (Wildcards.isPattern(name))
                headings.addAll(
                        under(column -> Wildcards.matches(name, column.names().getFirst())));
            else headings.add(new Heading<>(name, named(name)));
        }
        if (request.has("h")) return headings.stream().distinct().toList();
        Set<String> hidden = request.flag("ts", true) ? Set.of() : Set.of("epoch", "timestamp");
        return under(column -> column.shown() && !hidden.contains(column.names().getFirst()));
    }

    private List<Heading<R>> under(Predicate<Column<R>> test) {
        return columns.stream()
                .filter(test)
                .map(column -> new Heading<>(column.names().getFirst(), column))
                .toList();
    }

    private Column<R> named(String name) {
        return columns.stream()
                .filter(column -> column.names().contains(name))
                .findFirst()
                .orElseThrow(() ->
                        SluiceException.illegalArgument("no such column [" + name + "]. Add ?help to list them."));
    }

    private Comparator<R> order(List<String> keys) {
        Comparator<R> order = (_, _) -> 0;
        for (String key : new LinkedHashSet<>(keys)) {
            Function<R, @Nullable Object> value = sortedBy(key).value();
            Comparator<R> ascending = (left, right) -> Cells.compare(value.apply(left), value.apply(right));
            order = order.thenComparing(key.endsWith(":desc") ? ascending.reversed() : ascending);
        }
        return order;
    }

    private RestResponse json(List<Heading<R>> headings, List<R> rows, Cells cells) {
        ArrayNode json = Json.MAPPER.createArrayNode();
        for (R row : rows) {
            ObjectNode object = json.addObject();
            headings.forEach(heading -> object.put(
                    heading.name(), cells.text(heading.column().value().apply(row))));
        }
        return RestResponse.ok(json);
    }

    private RestResponse text(List<Heading<R>> headings, List<R> rows, Cells cells, boolean withHeadings) {
        List<StringBuilder> lines = Stream.generate(StringBuilder::new)
                .limit(rows.size() + (withHeadings ? 1L : 0L))
                .toList();
        for (int position = 0; position < headings.size(); position++) {
            List<String> texts = new ArrayList<>(
                    withHeadings ? List.of(headings.get(position).name()) : List.of());
            boolean numeric = false;
            for (R row : rows) {
                Object cell = headings.get(position).column().value().apply(row);
                numeric |= Cells.isNumeric(cell);
                texts.add(printable(Objects.toString(cells.text(cell), "")));
            }
            int width = texts.stream().mapToInt(String::length).max().orElse(0);
            boolean last = position == headings.size() - 1;
            for (int line = 0; line < lines.size(); line++) {
                boolean right = numeric && !(withHeadings && line == 0 && position == 0);
                String padding = " ".repeat(width - texts.get(line).length());
                lines.get(line)
                        .append(right ? padding : "")
                        .append(texts.get(line))
                        .append(last ? "" : right ? " " : padding + " ");
            }
        }
        return RestResponse.text(lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
    }

    /** A routing key or a description is a user's text, which must not forge a row or steer a terminal. */
    private static String printable(String text) {
        StringBuilder shown = new StringBuilder(text.length());
        text.chars().forEach(unit -> {
            if (Character.isISOControl(unit))
                shown.append("\\u").append(HexFormat.of().toHexDigits((char) unit));
            else shown.append((char) unit);
        });
        return shown.toString();
    }

    private RestResponse help() {
        return RestResponse.text(columns.stream()
                .map(column -> String.format(
                        Locale.ROOT,
                        "%-28s | %-28s | %s\n",
                        column.names().getFirst(),
                        String.join(
                                ",", column.names().subList(1, column.names().size())),
                        column.meaning()))
                .collect(Collectors.joining()));
    }
}
