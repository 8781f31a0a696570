package app.dunhollow.db.internal;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Converts the arguments of the public API. Errors never quote them, as some are secrets. */
public final class Arguments {
  private static final Duration MAX_DURATION = Duration.ofDays(100 * 365);

  private Arguments() {}

  public static Address parseAddress(String text) {
    return parseArgument("address", () -> Address.parse(text));
  }

  public static FleetCredential parseFleetCredential(String text) {
    return parseArgument("credential", () -> FleetCredential.parse(text.trim()));
  }

  /** Also accepts the authorization of one group. */
  public static FleetCredential parseGroupCredential(String text) {
    return parseArgument(
        "credential", () -> FleetCredential.parseCredentialOrAuthorization(text.trim()));
  }

  public static HostList parseHostList(String text) {
    return parseArgument("hostList", () -> HostList.parse(Bytes.decodeText(text.trim())));
  }

  /** Converts {@code duration}, and limits it to a value that can be added to any clock reading. */
  public static long toMillis(Duration duration) {
    return Collections.min(List.of(duration, MAX_DURATION)).toMillis();
  }

  /** Runs {@code parser}, and reports its failure as an {@link InvalidRequestException}. */
  public static <T> T parseArgument(String name, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException("Cannot use the " + name + ": " + e.getMessage(), e);
    }
  }
}
