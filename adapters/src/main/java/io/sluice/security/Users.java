package io.sluice.security;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The users file: one line of {@code name:role:hash} for each. While two passwords overlap, a space and the older hash follow. */
public final class Users {
    private final Map<String, Account> accounts;

    private record Account(String line, Role role, List<PasswordHash> hashes) {
        /** The tags spare it all but one slow hash. Of those with no tag there is one at most, the last. */
        PasswordHash hashFor(String password) {
            return hashes.stream()
                    .filter(hash -> hash.isLikely(password))
                    .findFirst()
                    .orElse(hashes.getLast());
        }
    }

    private Users(Map<String, Account> accounts) {
        this.accounts = accounts;
    }

    public static Users only(String name, Role role, String password) {
        return parse(Map.of(name, entry(role, password)));
    }

    static Users parse(Map<String, String> entries) {
        Map<String, Account> accounts = new HashMap<>();
        entries.forEach((name, value) -> {
            String[] parts = value.split(":", 2);
            try {
                Role role = Role.valueOf(parts[0].toUpperCase(Locale.ROOT));
                accounts.put(
                        name,
                        new Account(
                                value,
                                role,
                                hashesIn(value).stream()
                                        .map(PasswordHash::parse)
                                        .toList()));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("the users file's line for " + name
                        + " is not name:role:hash with a role of read, write or admin. `sluice user` writes one.");
            }
        });
        return new Users(accounts);
    }

    /** What follows a user's name in the file. */
    static String entry(Role role, String password) {
        return role + ":" + PasswordHash.of(password).text();
    }

    /** Of such an entry, the newest first. */
    static List<String> hashesIn(String entry) {
        return List.of(entry.substring(entry.indexOf(':') + 1).split(" ", -1));
    }

    boolean isEmpty() {
        return accounts.isEmpty();
    }

    boolean agreesWith(Users other, String name) {
        return accountOf(name).line().equals(other.accountOf(name).line());
    }

    boolean has(String name) {
        return accounts.containsKey(name);
    }

    /** The user's role, if the password is right. It is slow on purpose, and as slow for a name that is unknown. */
    Optional<Role> verify(String name, String password) {
        Account account = accountOf(name);
        return account.hashFor(password).matches(password) ? Optional.of(account.role()) : Optional.empty();
    }

    /** As {@link PasswordHash#isLikely}. */
    boolean isLikely(String name, String password) {
        return accountOf(name).hashFor(password).isLikely(password);
    }

    private Account accountOf(String name) {
        return accounts.getOrDefault(name, new Account("", Role.READ, List.of(PasswordHash.NOBODY)));
    }
}
