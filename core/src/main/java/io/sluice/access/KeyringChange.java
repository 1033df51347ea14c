package io.sluice.access;

import io.sluice.schema.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How two keyrings differ. Every node is told of each change, and thousands of keys are too many to send along with one. */
public record KeyringChange(
        @Tag(1) List<ApiKey> keys,
        @Tag(2) List<String> removedKeys,
        @Tag(3) List<NamedRole> roles,
        @Tag(4) List<String> removedRoles) {
    /** Null if they are equal. */
    public static @Nullable KeyringChange between(Keyring base, Keyring next) {
        if (base.equals(next)) return null;
        Map<String, ApiKey> oldKeys = byName(base.keys(), ApiKey::id);
        Map<String, NamedRole> oldRoles = byName(base.roles(), NamedRole::name);
        List<ApiKey> keys = takeDiffering(next.keys(), ApiKey::id, oldKeys);
        List<NamedRole> roles = takeDiffering(next.roles(), NamedRole::name, oldRoles);
        return new KeyringChange(keys, List.copyOf(oldKeys.keySet()), roles, List.copyOf(oldRoles.keySet()));
    }

    /** It leaves in {@code old} only those that are gone. */
    private static <T> List<T> takeDiffering(List<T> next, Function<T, String> name, Map<String, T> old) {
        return next.stream()
                .filter(each -> !each.equals(old.remove(name.apply(each))))
                .toList();
    }

    public Keyring applyTo(Keyring base) {
        return new Keyring(
                changed(base.keys(), ApiKey::id, keys, removedKeys),
                changed(base.roles(), NamedRole::name, roles, removedRoles));
    }

    private static <T> List<T> changed(List<T> base, Function<T, String> name, List<T> put, List<String> removed) {
        Map<String, T> all = byName(base, name);
        removed.forEach(all::remove);
        all.putAll(byName(put, name));
        return List.copyOf(all.values());
    }

    private static <T> Map<String, T> byName(List<T> all, Function<T, String> name) {
        Map<String, T> named = LinkedHashMap.newLinkedHashMap(all.size());
        all.forEach(each -> named.put(name.apply(each), each));
        return named;
    }
}
