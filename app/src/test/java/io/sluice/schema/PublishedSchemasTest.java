package io.sluice.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaStaticInitializer;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.sluice.format.Envelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * A record's declaration is its format, so an innocent edit could make stored data unreadable. The manual therefore lists every schema,
 * and a record may only add tagged fields to its listing. {@code -Dschemas.write=true} lists them anew.
 */
final class PublishedSchemasTest {
    private static final List<Path> PAGES =
            List.of(Path.of("docs/internals/stored-formats.md"), Path.of("docs/internals/schemas.md"));

    /** The names after the fence are the block's roots, and none stands for all that is left. */
    private static final Pattern BLOCK = Pattern.compile("```schema *([^\n]*)\n(.*?)```", Pattern.DOTALL);

    private static final Pattern SCHEMA = Pattern.compile("(?m)^([\\w.]+).*\n((?: .*\n)*)");

    private final SortedMap<String, ValueType> declared = declaredTypes();

    @Test
    void aRecordOnlyAddsTaggedFieldsToItsListing() throws IOException {
        int compared = 0;
        for (Path page : PAGES) {
            for (MatchResult listed : BLOCK.matcher(Files.readString(page))
                    .results()
                    .flatMap(block -> SCHEMA.matcher(block.group(2)).results())
                    .toList()) {
                ValueType type = declared.get(listed.group(1));
                if (type == null) continue;
                List<String> was = listed.group(2).lines().toList();
                assertThat(type.toString()
                                .lines()
                                .skip(1)
                                .filter(field -> !field.matches(" +\\d+: .*") || was.contains(field)))
                        .as(
                                "the fields of %s in %s. If only a name has changed, run this with -Dschemas.write=true",
                                type.name(), page)
                        .containsExactlyElementsOf(was);
                compared++;
            }
        }
        assertThat(compared).isGreaterThan(declared.size() / 2);
    }

    @Test
    @EnabledIfSystemProperty(named = "schemas.write", matches = "true")
    void write() throws IOException {
        Set<String> shown = new HashSet<>();
        for (Path page : PAGES) {
            Files.writeString(page, BLOCK.matcher(Files.readString(page)).replaceAll(block -> {
                String roots = block.group(1);
                StringBuilder text = new StringBuilder(("```schema " + roots).strip() + "\n");
                for (String root : roots.isEmpty() ? declared.keySet() : List.of(roots.split(" ", -1)))
                    show(Objects.requireNonNull(declared.get(root), root), shown, text);
                return Matcher.quoteReplacement(text + "```");
            }));
        }
    }

    private static void show(ValueType type, Set<String> shown, StringBuilder text) {
        if (hasSchema(type)) {
            if (!shown.add(type.name())) return;
            text.append(type);
        }
        for (ValueType part : type.parts()) show(part, shown, text);
    }

    /** The records whose classes are named by code that decodes records, and all that they contain. */
    private static SortedMap<String, ValueType> declaredTypes() {
        SortedMap<String, ValueType> types = new TreeMap<>();
        new ClassFileImporter()
                        .withImportOption(new ImportOption.DoNotIncludeTests())
                        .withImportOption(location -> !location.contains("-tests.jar"))
                        .importPackages("io.sluice")
                        .stream()
                        .filter(PublishedSchemasTest::decodesRecords)
                        .flatMap(reader -> reader.getReferencedClassObjects().stream())
                        .filter(reference -> !(reference.getOwner() instanceof JavaStaticInitializer))
                        .filter(reference -> reference.getValue().getName().startsWith("io.sluice."))
                        .map(reference -> reference.getValue().reflect())
                        .filter(type -> type.isRecord() || type.isSealed())
                        .flatMap(type -> withParts(Records.typeOf(type)))
                        .filter(PublishedSchemasTest::hasSchema)
                        .forEach(type -> assertThat(types.put(type.name(), type))
                                .as("another %s", type.name())
                                .isIn(null, type));
        return types;
    }

    private static boolean decodesRecords(JavaClass type) {
        return type.getMethodCallsFromSelf().stream()
                .anyMatch(call -> call.getTargetOwner().isEquivalentTo(Records.class)
                        || (call.getTargetOwner().isEquivalentTo(Envelope.class)
                                && call.getName().equals("decode")));
    }

    private static Stream<ValueType> withParts(ValueType type) {
        return Stream.concat(Stream.of(type), type.parts().stream().flatMap(PublishedSchemasTest::withParts));
    }

    private static boolean hasSchema(ValueType type) {
        return type instanceof RecordType || type instanceof VariantType;
    }
}
