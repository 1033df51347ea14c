package io.sluice;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.sluice.http.VertxInternals;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Which package may use which. docs/internals/contributing.md says what each is for. */
final class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.sluice");

    /** The small packages that every other may use. */
    private static final String BASICS =
            "access binary capacity error http id json load memory option os schema source";

    /** {@code node} and {@code cli} put the others together. */
    private static final Map<String, String> MAY_USE = Map.ofEntries(
            entry("runtime", ""),
            entry("script", ""),
            entry("security", ""),
            entry("metrics", "blob catalog cluster format replication"),
            entry("shard", "runtime"),
            entry("transport", "security"),
            entry("blob", "runtime security"),
            entry("format", "blob shard"),
            entry("history", "blob format runtime shard"),
            entry("catalog", "blob format history runtime shard transport"),
            entry("cluster", "catalog format transport"),
            entry("membership", "blob catalog cluster format roll runtime transport"),
            entry("roll", "blob format runtime"),
            entry("probe", "blob cluster format runtime transport"),
            entry("snapshot", "blob catalog cluster format history runtime shard transport"),
            entry("replication", "blob cluster format history runtime shard snapshot transport"),
            entry("region", "blob catalog cluster format replication runtime shard snapshot transport"),
            entry("failure", "script"),
            entry(
                    "indices",
                    "catalog cluster failure format index mapping metrics query runtime search shard transport write"),
            entry(
                    "job",
                    "blob catalog cluster failure format history indices mapping runtime script shard snapshot transport write"),
            entry("vector", ""),
            entry("index", "shard vector"),
            entry("mapping", "catalog index vector"),
            entry("query", "mapping script vector"),
            entry("write", "catalog cluster index mapping query runtime script shard transport"),
            entry("search", "catalog cluster index mapping query runtime script shard transport vector write"),
            entry(
                    "rest",
                    "catalog cluster failure history index indices job mapping metrics query region runtime script search security shard snapshot transport write"),
            entry("warmup", "catalog cluster index indices mapping rest runtime search security shard transport write"),
            entry("teststore", "blob security"),
            entry("launch", "security"),
            entry("client", "launch security"),
            entry("tool", "blob catalog client format history launch probe roll runtime security shard snapshot"),
            entry("bench", "blob client launch runtime security write"),
            // The checker must not share a mistake with what it checks.
            entry("check", "launch security"));

    @Test
    void packagesUseOnlyWhatTheyMay() {
        SortedSet<String> forbidden = new TreeSet<>();
        for (JavaClass origin : CLASSES) {
            String from = topPackage(origin);
            if (from.equals("node") || from.equals("cli")) continue;
            if (!List.of(BASICS.split(" ")).contains(from)) assertThat(MAY_USE).containsKey(from);
            List<String> allowed = List.of((from + " " + BASICS + " " + MAY_USE.getOrDefault(from, "")).split(" "));
            origin.getDirectDependenciesFromSelf().stream()
                    .map(dependency -> dependency.getTargetClass().getBaseComponentType())
                    .filter(target ->
                            target.getName().startsWith("io.sluice.") && !allowed.contains(topPackage(target)))
                    .forEach(target -> forbidden.add(origin.getName() + " uses " + target.getName()));
        }
        assertThat(forbidden).isEmpty();
    }

    @Test
    void packagesHaveNoCycles() {
        for (String parent : List.of(
                "", "cluster.", "index.", "query.", "replication.", "write.", "search.", "rest.admin.", "script."))
            slices().matching("io.sluice." + parent + "(*)..")
                    .should()
                    .beFreeOfCycles()
                    .check(CLASSES);
        for (String top : List.of("io.sluice.index", "io.sluice.mapping", "io.sluice.query"))
            noClasses()
                    .that()
                    .resideInAPackage(top + ".*")
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(top)
                    .check(CLASSES);
    }

    @Test
    void oneClassKnowsTheInternalsOfVertx() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(VertxInternals.class)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.vertx..impl..", "io.vertx..internal..")
                .check(CLASSES);
    }

    /** No name can be looked up without a scope, so a new handler or job could only go wrong by giving one that limits nothing. */
    @Test
    void onlyTheseReachIndicesBeyondTheirSendersScope() {
        List<String> allowed = List.of(
                // They work out a scope, or are given one before any name is used.
                "Gate",
                "Rule",
                "DocumentRequest",
                "WriteRequest",
                // Their routes need a privilege for the whole cluster.
                "PlacementEndpoints",
                "StatusEndpoints",
                "SnapshotBodies",
                "SnapshotEndpoints",
                // They watch the health of indices that have been checked, or list the sender's own views.
                "BranchJob",
                "RebuildJob",
                "SwitchRequest",
                "OpenCloseEndpoints",
                "FixedViewEndpoints");
        assertThat(usersOf(List.of("Scope.ALL", "IndexExpression.EVERYTHING"), "rest", "job"))
                .isSubsetOf(allowed);
    }

    /** Only terms that name their request are held to its rights, and audited. */
    @Test
    void everyHandlerChangesTheCatalogAsItsRequest() {
        assertThat(usersOf(
                        List.of(
                                "ChangeTerms.asked",
                                "ChangeTerms.onTheWay",
                                "ChangeTerms.NONE",
                                "ChangeTerms.<init>",
                                "CatalogService.update",
                                "ChangeAuthor.CLUSTER",
                                "Rights.ALL"),
                        "rest"))
                .containsOnly("ChangeRequests", "ByQueryEndpoints");
    }

    /** Whoever else made the catalog's next version would pass by its rules. */
    @Test
    void everyChangeOfTheCatalogPassesItsRules() {
        String[] everywhere =
                CLASSES.stream().map(ArchitectureTest::topPackage).distinct().toArray(String[]::new);
        // The last adds only a snapshot, to a bucket that may have no cluster.
        assertThat(usersOf(List.of("CatalogObject.next", "CatalogObject.nextInItsFormat"), everywhere))
                .containsOnly("CatalogObject", "BucketCatalog", "ForeignCatalog", "SnapshotCopy");
        assertThat(usersOf(List.of("ChangeBatch.applyTo"), everywhere)).containsOnly("BucketCatalog");
        assertThat(usersOf(List.of("CatalogRules.check"), "catalog")).contains("ChangeBatch", "ForeignCatalog");
    }

    /** Anything else gets an attachment through a lease, which is claimed before it is read. */
    @Test
    void onlyCountedReadersTakeAttachmentsFromTheBucket() {
        assertThat(usersOf(
                        List.of("CatalogService.attachment", "Attachment.contentOf", "Attachment.readWhole"),
                        "catalog",
                        "indices",
                        "job",
                        "mapping",
                        "region",
                        "rest",
                        "search",
                        "snapshot",
                        "write"))
                .containsOnly("CatalogService", "CatalogMirror", "SnapshotContent");
    }

    /** It cannot be refused, so it is for what exists already, and never for what a request asks to have made. */
    @Test
    void fewClassesForceMemoryOnTheLedger() {
        assertThat(usersOf(
                        List.of("MemoryClaim.force", "Account.force"),
                        "indices",
                        "mapping",
                        "query",
                        "rest",
                        "script",
                        "search",
                        "snapshot"))
                .isSubsetOf("Shared", "FieldsInUse", "Exchange", "FairShares");
    }

    private static List<String> usersOf(List<String> members, String... topPackages) {
        return CLASSES.stream()
                .filter(origin -> List.of(topPackages).contains(topPackage(origin)))
                .filter(origin -> origin.getAccessesFromSelf().stream()
                        .anyMatch(access ->
                                members.contains(access.getTargetOwner().getSimpleName() + "." + access.getName())))
                .map(JavaClass::getSimpleName)
                .toList();
    }

    @Test
    void replicationKnowsNeitherLuceneNorSockets() {
        noClasses()
                .that()
                .resideInAnyPackage("..replication..", "io.sluice.format", "io.sluice.shard", "io.sluice.blob")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "org.apache.lucene..", "io.vertx..", "io.netty..", "software.amazon..", "java.net..")
                .check(CLASSES);
    }

    /** Otherwise a simulation could not replay from its seed. */
    @Test
    void replicationTakesTimeAndThreadsFromItsFibers() {
        noClasses()
                .that()
                .resideInAnyPackage("..replication..", "io.sluice.blob", "io.sluice.membership", "io.sluice.region")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .check(CLASSES);
    }

    private static String topPackage(JavaClass type) {
        return type.getPackageName().split("\\.", -1)[2];
    }
}
