package io.sluice.transport.tcp;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import io.sluice.error.Failures;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;

/**
 * Looks up the host names of other nodes on threads of its own, since one look-up on an event loop would silence the whole node.
 * A name keeps its last address while it is looked up again, so a failing name server does not make a peer look dead.
 */
final class PeerNames extends AddressResolverGroup<InetSocketAddress> {
    static final PeerNames OF_THIS_PROCESS = new PeerNames(InetAddress::getByName, Duration.ofSeconds(1));

    private static final int MAX_NAMES = 100_000;

    private final AsyncLoadingCache<String, InetAddress> addresses;

    PeerNames(CacheLoader<String, InetAddress> lookUp, Duration again) {
        addresses = Caffeine.newBuilder()
                .maximumSize(MAX_NAMES)
                .refreshAfterWrite(again)
                .executor(Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("name-look-up").daemon().factory()))
                .buildAsync(lookUp);
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new InetNameResolver(loop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> result) {
                addresses.get(host).whenComplete((address, failure) -> {
                    if (failure == null) result.trySuccess(address);
                    else result.tryFailure(Failures.unwrap(failure));
                });
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> result) {
                result.tryFailure(new UnsupportedOperationException("a connection takes one address"));
            }
        }.asAddressResolver();
    }
}
