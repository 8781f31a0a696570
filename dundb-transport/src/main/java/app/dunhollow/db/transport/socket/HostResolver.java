package app.dunhollow.db.transport.socket;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the platform's blocking name lookup off the event loops. A name that has been resolved
 * before is answered at once with its last addresses, so a DNS outage delays no reconnect.
 * Thread-safe.
 */
public final class HostResolver {
  private static final Logger LOG = LoggerFactory.getLogger(HostResolver.class);
  private static final int MAX_KNOWN_HOST_COUNT = 1_024;
  private static final int MAX_LOOKUPS_PER_HOST = 6;
  private static final long MIN_RETRY_MILLIS = 50;

  /** A search retries after this fraction of its age, which bounds the wait beyond an outage. */
  private static final int RETRY_DIVISOR = 4;

  /** By then, the callers' own attempts once a second are as frequent. */
  private static final long RETRY_PERIOD_MILLIS = 4_000;

  /**
   * The platform waits 5 s for a lost query, so another follows at this age, and at each double.
   */
  private static final long HEDGE_MILLIS = 175;

  /** The lookups of one name, which share their first result. */
  private static final class Search {
    final CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    int runningCount;
    boolean retrying;
  }

  /** {@link InetAddress#getAllByName}. */
  interface Lookup {
    InetAddress[] getAddresses(String host) throws UnknownHostException;
  }

  private final Executor executor;
  private final Lookup lookup;
  private final ObjLongConsumer<Runnable> timer;
  private final Map<String, Search> searches = new HashMap<>();

  /** The names whose latest search failed. An offline device does not repeat their retries. */
  private final Set<String> failedHosts = new HashSet<>();

  private final Map<String, List<InetAddress>> knownAddresses = new ConcurrentHashMap<>();
  private final AtomicLong retryCount = new AtomicLong();

  /** {@code timer} runs a task after a delay in milliseconds. */
  public HostResolver(Executor executor, ObjLongConsumer<Runnable> timer) {
    this(executor, timer, InetAddress::getAllByName);
  }

  HostResolver(Executor executor, ObjLongConsumer<Runnable> timer, Lookup lookup) {
    this.executor = executor;
    this.timer = timer;
    this.lookup = lookup;
  }

  /** Returns null unless {@code host}, from a valid URI, is an IP address. It never blocks. */
  public static @Nullable InetAddress parseLiteral(String host) {
    try {
      if (host.indexOf(':') >= 0) {
        return InetAddress.getByName("[" + host + "]");
      }
      String[] parts = host.split("\\.", -1);
      byte[] bytes = new byte[parts.length];
      for (int index = 0; index < parts.length; index++) {
        int value = Integer.parseInt(parts[index]);
        if (value < 0 || value > 0xff) {
          return null;
        }
        bytes[index] = (byte) value;
      }
      return bytes.length == Integer.BYTES ? InetAddress.getByAddress(bytes) : null;
    } catch (UnknownHostException | NumberFormatException e) {
      return null;
    }
  }

  synchronized CompletableFuture<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = parseLiteral(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(List.of(literal));
    }
    List<InetAddress> known = knownAddresses.get(host);
    Search search = searches.get(host);
    if (search == null) {
      search = new Search();
      searches.put(host, search);
      search.retrying = known == null && !failedHosts.contains(host);
      if (search.retrying) {
        scheduleRetry(host, search, 0);
      }
      startLookup(host, search);
    } else if (known == null && !search.retrying && search.runningCount < MAX_LOOKUPS_PER_HOST) {
      startLookup(host, search);
    }
    return known == null ? search.result : CompletableFuture.completedFuture(known);
  }

  private void scheduleRetry(String host, Search search, long ageMillis) {
    long delayMillis = Math.max(MIN_RETRY_MILLIS, ageMillis / RETRY_DIVISOR);
    timer.accept(() -> retryLookup(host, search, ageMillis + delayMillis), delayMillis);
  }

  private synchronized void retryLookup(String host, Search search, long ageMillis) {
    search.retrying = !search.result.isDone() && ageMillis < RETRY_PERIOD_MILLIS;
    if (!search.retrying) {
      endIfIdle(host, search);
      return;
    }
    scheduleRetry(host, search, ageMillis);
    if (search.runningCount == 0 || ageMillis >= HEDGE_MILLIS << (search.runningCount - 1)) {
      startLookup(host, search);
    }
  }

  private void startLookup(String host, Search search) {
    // The JVM makes lookups of one spelling wait for each other.
    String spelling =
        search.runningCount++ == 0 ? host : varyCase(host, retryCount.incrementAndGet());
    executor.execute(() -> runLookup(host, spelling, search));
  }

  private void runLookup(String host, String spelling, Search search) {
    try {
      List<InetAddress> addresses = List.of(lookUpUncached(spelling));
      if (knownAddresses.size() >= MAX_KNOWN_HOST_COUNT) {
        knownAddresses.clear();
      }
      knownAddresses.put(host, addresses);
      search.result.complete(addresses);
    } catch (UnknownHostException e) {
      LOG.debug("Name lookup failed: host={}", host, e);
    } finally {
      endLookup(host, search);
    }
  }

  private synchronized void endLookup(String host, Search search) {
    search.runningCount--;
    endIfIdle(host, search);
  }

  private void endIfIdle(String host, Search search) {
    if (search.runningCount > 0 || search.retrying) {
      return;
    }
    searches.remove(host);
    if (!search.result.completeExceptionally(
        new UnknownHostException("Cannot resolve the host " + host))) {
      failedHosts.remove(host);
    } else if (failedHosts.size() < MAX_KNOWN_HOST_COUNT) {
      failedHosts.add(host);
    }
  }

  /**
   * The JVM repeats a failure for 10 s, and only a process-wide setting changes that. Its cache is
   * case-sensitive and DNS is not, so another spelling reaches the name server.
   */
  private InetAddress[] lookUpUncached(String host) throws UnknownHostException {
    try {
      return lookup.getAddresses(host);
    } catch (UnknownHostException e) {
      return lookup.getAddresses(varyCase(host, retryCount.incrementAndGet()));
    }
  }

  /** Inverts the case of the letters that the bits of {@code pattern} select. */
  private static String varyCase(String host, long pattern) {
    char[] characters = host.toCharArray();
    long remainingBits = pattern;
    for (int index = 0; index < characters.length; index++) {
      if (Character.isLetter(characters[index])) {
        characters[index] = (char) (characters[index] ^ ((remainingBits & 1) * ('a' - 'A')));
        remainingBits >>>= 1;
      }
    }
    return new String(characters);
  }
}
