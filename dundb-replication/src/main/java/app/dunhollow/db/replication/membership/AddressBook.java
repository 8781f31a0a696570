package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.feature.FeatureSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest addresses and features of each device. Parses addresses on demand, because a host
 * seldom needs them.
 */
final class AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);
  private static final int MAX_ADDRESS_COUNT = 16;

  /** A device's own statement overrides what a donor recorded when it admitted the device. */
  private static final Comparator<Statement> PRECEDENCE =
      Comparator.comparing(Statement::byDevice).thenComparing(Statement::order);

  private record Statement(boolean byDevice, RecordOrder order, List<String> uris, long features) {}

  private final Map<MachineId, Statement> statements = new HashMap<>();
  private final Map<MachineId, Endpoint> endpoints = new HashMap<>();
  private final Set<MachineId> possiblyOutdatedDevices = new TreeSet<>();

  static List<String> encodeAddresses(List<Address> addresses) {
    return addresses.stream().limit(MAX_ADDRESS_COUNT).map(Address::uri).collect(toList());
  }

  void addAddresses(
      MachineId device, boolean byDevice, RecordOrder order, List<String> uris, long features) {
    statements.merge(
        device, new Statement(byDevice, order, uris, features), BinaryOperator.maxBy(PRECEDENCE));
    endpoints.remove(device);
    if (getFeatures(device).getAllowedLevel() < FeatureSet.LATEST_LEVEL) {
      possiblyOutdatedDevices.add(device);
    } else {
      possiblyOutdatedDevices.remove(device);
    }
  }

  FeatureSet getFeatures(MachineId device) {
    Statement statement = statements.get(device);
    return statement == null ? FeatureSet.NONE : new FeatureSet(statement.features());
  }

  /** Returns the present and former devices that do not allow the latest level, ordered by id. */
  Set<MachineId> getPossiblyOutdatedDevices() {
    return possiblyOutdatedDevices;
  }

  List<String> getUris(MachineId device) {
    Statement statement = statements.get(device);
    return statement == null
        ? List.of()
        : statement.uris().subList(0, Math.min(statement.uris().size(), MAX_ADDRESS_COUNT));
  }

  Endpoint getEndpoint(MachineId device) {
    return endpoints.computeIfAbsent(device, this::parseEndpoint);
  }

  private Endpoint parseEndpoint(MachineId device) {
    List<Address> addresses = new ArrayList<>();
    for (String uri : getUris(device)) {
      try {
        addresses.add(new Address(uri));
      } catch (IllegalArgumentException e) {
        LOG.debug("Ignoring an invalid address of device {}", device, e);
      }
    }
    return new Endpoint(device, addresses);
  }
}
