package io.sluice.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.Clock;
import io.sluice.runtime.WallReadings;
import io.sluice.source.Wildcards;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KeyringTest {
    private static final Grants ADMIN = new Grants(List.of(ClusterPrivilege.ALL), List.of());
    private static final String READER = "{'indices':[{'names':['a*'],'privileges':['read']}]}";
    private static final long DAY = 86_400_000;

    private final Random random = new Random(1);

    /** Against every name of up to five letters, one of which no pattern has. */
    @Test
    void oneGrantHasAnotherExactlyIfItCoversEveryNameThatTheOtherDoes() {
        List<String> names = new ArrayList<>(List.of(""));
        for (int i = 0; names.get(i).length() < 5; i++) {
            for (String letter : List.of("a", "b", "z")) names.add(names.get(i) + letter);
        }
        int included = 0;
        for (int round = 0; round < 3_000; round++) {
            List<String> held = Stream.generate(this::pattern).limit(2).toList();
            String asked = pattern();
            boolean within = names.stream()
                    .allMatch(name -> !Wildcards.matches(asked, name) || Wildcards.matchesAny(held, name));
            assertThat(reading(held).lackOf(reading(List.of(asked))) == null)
                    .as("%s within %s", asked, held)
                    .isEqualTo(within);
            if (within) included++;
        }
        assertThat(included).isBetween(300, 2_700);
    }

    private String pattern() {
        return random.ints(random.nextInt(1, 5), 0, 3)
                .mapToObj(i -> "ab*".substring(i, i + 1))
                .collect(Collectors.joining());
    }

    private static Grants reading(List<String> patterns) {
        return new Grants(List.of(), List.of(new Grants.Entry(patterns, List.of(IndexPrivilege.READ))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'indices':[{'names':['a'],'privileges':['read'],'query':{}}]}          | [query]
            {'indices':[{'names':['a'],'privileges':['read'],'field_security':{}}]} | [field_security]
            {'indices':[{'names':['a'],'privileges':['reed']}]}                     | [reed] is not
            {'indices':[{'names':['*','-a'],'privileges':['read']}]}                | [-a] can match no index
            {'indices':[{'names':['/a.*/'],'privileges':['read']}]}                 | can match no index
            {'indices':[{'names':[],'privileges':['read']}]}                        | needs [names]
            {'cluster':['all'],'indices':[{'names':['a*'],'privileges':['all']}]}   | reaches every index
            {'run_as':['admin']}                                                    | [run_as]
            """)
    void aRoleThatWouldNotDoWhatItSaysIsRefused(String role, String complaint) {
        assertThatThrownBy(() -> RoleDescriptors.parseAll(RoleDescriptors.tree(roles(role))))
                .hasMessageContaining(complaint);
    }

    @Test
    void onlyItsOwnSecretOpensAKeyAndTheKeyDoesNotHoldIt() {
        KeySecret secret = KeySecret.random(random);
        ApiKey key = order(READER, 0).carryOut(secret, "admin", ADMIN, Keyring.EMPTY, 1);

        assertThat(secret.encoded()).startsWith(KeySecret.ENCODED_PREFIX);
        assertThat(KeySecret.decode(secret.encoded()).opens(key)).isTrue();
        assertThat(new KeySecret(secret.id(), key.hash()).opens(key)).isFalse();
        assertThat(key + " " + secret).doesNotContain(secret.secret());
    }

    @Test
    void aKeyThatIsRevokedMeanwhileMakesNoOtherAndTakesItsWholeLineAlong() {
        Keyring keys = Keyring.EMPTY;
        List<ApiKey> line = new ArrayList<>();
        for (String maker = "admin"; line.size() < 5; maker = line.getLast().id()) {
            line.add(order("{'cluster':['all']}", 0).carryOut(KeySecret.random(random), maker, ADMIN, keys, 1));
            keys = keys.with(line.getLast(), true, 1, _ -> false);
        }
        Keyring revoked = keys.revoking(List.of(line.get(1)), 2, false);

        assertThat(line.stream().map(key -> revoked.key(key.id()).isRevoked()))
                .containsExactly(false, true, true, true, true);
        assertThatThrownBy(() -> order(READER, 0)
                        .carryOut(KeySecret.random(random), line.get(3).id(), ADMIN, revoked, 3))
                .hasMessageContaining("has ended");
    }

    @Test
    void onlyAnAdminLetsAKeyOutlastItsRevocationAndOnlyOneThatReads() {
        KeySecret secret = KeySecret.random(random);
        assertThatThrownBy(
                        () -> order(READER, DAY).carryOut(secret, "jwt:ann", reading(List.of("*")), Keyring.EMPTY, 1))
                .hasMessageContaining("only an admin");
        assertThatThrownBy(() ->
                        order(READER.replace("read", "write"), DAY).carryOut(secret, "admin", ADMIN, Keyring.EMPTY, 1))
                .hasMessageContaining("can change nothing");
    }

    @Test
    void aTeamCannotTakeAllTheRoomAndEndedKeysMakeWay() {
        Keyring[] keys = {Keyring.EMPTY};
        assertThatThrownBy(() -> {
                    while (true) keys[0] = keys[0].with(large("jwt:ann", 1), false, 1, _ -> false);
                })
                .hasMessageContaining("made by [jwt:ann]");
        assertThatThrownBy(() -> {
                    while (true) keys[0] = keys[0].with(large("admin", 1), true, 1, _ -> false);
                })
                .hasMessageContaining("the cluster's keys");
        int most = keys[0].keys().size();
        Keyring revoked = keys[0].revoking(keys[0].keys(), 2, false);

        assertThat(revoked.with(large("admin", 3), true, 3, _ -> false).keys()).hasSize(most);
        assertThat(revoked.with(large("admin", 3), true, 3, _ -> true).keys()).hasSize(most + 1);
        assertThat(revoked.with(large("admin", 8 * DAY), true, 8 * DAY, _ -> false)
                        .keys())
                .hasSize(1);
    }

    @Test
    void aKeyThatIsMadeUnderAClockThatHasSteppedAheadEndsNoOther() {
        ApiKey storefront = new KeyOrder("k", roles(READER), "{}", 7 * DAY, 0)
                .carryOut(KeySecret.random(random), "admin", ADMIN, Keyring.EMPTY, 1);
        Keyring keys = Keyring.EMPTY.with(storefront, true, 1, _ -> false);
        assertThat(keys.with(large("admin", 30 * DAY), true, 2, _ -> false).keys())
                .contains(storefront);
    }

    @Test
    void aKeyIsDroppedOnlyIfTheStoresClockAgreesThatItHasExpired() {
        ApiKey storefront = new KeyOrder("k", roles(READER), "{}", 7 * DAY, 0)
                .carryOut(KeySecret.random(random), "admin", ADMIN, Keyring.EMPTY, 1);
        Keyring keys = Keyring.EMPTY.with(storefront, true, 1, _ -> false);
        WallReadings ahead = new WallReadings(Clock.SYSTEM);
        ApiKey other = large("admin", System.currentTimeMillis());
        Supplier<List<ApiKey>> left =
                () -> keys.with(other, true, ahead.earliestNow(), _ -> false).keys();

        assertThat(left.get()).as("before the store has told its time").contains(storefront);
        ahead.store().onReply(2, 0);
        assertThat(left.get()).contains(storefront);
        ahead.store().onReply(30 * DAY, 0);
        assertThat(left.get()).containsExactly(other);
    }

    @Test
    void aKeyStaysListedWhileItsJobsGoOn() {
        Keyring one = Keyring.EMPTY.with(large("admin", 1), true, 1, _ -> true);
        Keyring kept = one.revoking(one.keys(), 2, true);
        Keyring cancelled = one.revoking(one.keys(), 2, false);
        ApiKey later = large("admin", 8 * DAY);

        assertThat(kept.with(later, true, 8 * DAY, _ -> true).keys()).hasSize(2);
        assertThat(kept.with(later, true, 8 * DAY, _ -> false).keys()).containsExactly(later);
        assertThat(cancelled.with(later, true, 8 * DAY, _ -> true).keys()).containsExactly(later);
    }

    @Test
    void aChangeHoldsOnlyWhatDiffersAndLeadsToTheSameKeyring() {
        ApiKey kept = large("admin", 1);
        ApiKey revoked = large("admin", 1);
        NamedRole role = new NamedRole("kept", "{}");
        Keyring base =
                new Keyring(List.of(kept, revoked, large("admin", 1)), List.of(role, new NamedRole("gone", "{}")));
        Keyring next = new Keyring(
                List.of(kept, revoked.revokedAt(2, false), large("admin", 2)),
                List.of(role, new NamedRole("new", "{}")));
        KeyringChange change = KeyringChange.between(base, next);

        assertThat(change.keys()).hasSize(2);
        assertThat(change.roles()).hasSize(1);
        assertThat(change.applyTo(base)).isEqualTo(next);
    }

    private ApiKey large(String maker, long nowMillis) {
        return new ApiKey(
                KeySecret.random(random).id(), "k", maker, "", "x".repeat(10_000), "{}", nowMillis, 0, 0, 0, false);
    }

    private static KeyOrder order(String role, long maxStalenessMillis) {
        return new KeyOrder("k", roles(role), "{}", 0, maxStalenessMillis);
    }

    private static String roles(String role) {
        return ("{'r':" + role + "}").replace('\'', '"');
    }
}
