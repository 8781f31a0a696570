package app.dunhollow.db.replication.fleet;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.wire.HostListBody;
import app.dunhollow.db.replication.fleet.wire.ListedHost;
import app.dunhollow.db.replication.fleet.wire.SignedHostList;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The operator-signed, versioned list of a fleet's hosts and relays. Immutable. A host loads one
 * with every group, so addresses are parsed only when they are requested.
 */
public final class HostList {
  public static final int HOSTS_PER_GROUP = 3;
  public static final int MAX_HOST_COUNT = 1_000;

  private static final int FORMAT_VERSION = 1;

  private final SignedHostList document;
  private final HostListBody body;
  private final MachineId operator;

  private HostList(SignedHostList document, HostListBody body) {
    this.document = document;
    this.body = body;
    operator = new MachineId(body.getOperator());
  }

  /** Signs a list. A greater {@code version} replaces a smaller one. */
  public static HostList create(
      Identity operator, long version, List<FleetHost> hosts, List<Address> relays) {
    HostListBody.Builder body =
        HostListBody.newBuilder().setOperator(operator.getId().bytes()).setVersion(version);
    for (FleetHost host : hosts) {
      ListedHost.Builder listed =
          ListedHost.newBuilder()
              .setStableId(host.stableId())
              .setMachineId(host.endpoint().id().bytes());
      host.endpoint().addresses().forEach(address -> listed.addAddresses(address.uri()));
      body.addHosts(listed);
    }
    relays.forEach(relay -> body.addRelays(relay.uri()));
    ByteString bodyBytes = body.build().toByteString();
    HostList list =
        fromTrustedDocument(
            SignedHostList.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setBody(bodyBytes)
                .setOperatorSignature(operator.signHash(computeSignedHash(bodyBytes)))
                .build());
    list.verify();
    return list;
  }

  /** Reverses {@link #toByteString} and verifies; throws {@link IllegalArgumentException}. */
  public static HostList parse(ByteString bytes) {
    try {
      HostList list = fromTrustedDocument(SignedHostList.parseFrom(bytes));
      list.verify();
      return list;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed host list", e);
    }
  }

  /** Decodes {@code document} without {@link #verify}; throws {@link IllegalArgumentException}. */
  public static HostList fromTrustedDocument(SignedHostList document) {
    if (document.getFormatVersion() != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "Host list has format version "
              + document.getFormatVersion()
              + ", expected "
              + FORMAT_VERSION);
    }
    try {
      return new HostList(document, HostListBody.parseFrom(document.getBody()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed host list body", e);
    }
  }

  /** Throws {@link IllegalArgumentException} unless the signature and every entry are valid. */
  public void verify() {
    if (!Identity.verifySignature(
        operator, computeSignedHash(document.getBody()), document.getOperatorSignature())) {
      throw new IllegalArgumentException("Host list is not signed by its operator " + operator);
    }
    if (body.getHostsCount() < 1 || body.getHostsCount() > MAX_HOST_COUNT) {
      throw new IllegalArgumentException(
          "Host list has " + body.getHostsCount() + " hosts, expected 1 to " + MAX_HOST_COUNT);
    }
    Set<String> stableIds = new HashSet<>();
    Set<MachineId> machineIds = new HashSet<>();
    for (FleetHost host : getHosts()) {
      if (!stableIds.add(host.stableId()) || !machineIds.add(host.endpoint().id())) {
        throw new IllegalArgumentException(
            "Host list repeats the stable id or the key of host " + host.stableId());
      }
    }
    getRelays();
  }

  public MachineId getOperator() {
    return operator;
  }

  public long getVersion() {
    return body.getVersion();
  }

  public int getHostCount() {
    return body.getHostsCount();
  }

  public List<FleetHost> getHosts() {
    return body.getHostsList().stream().map(HostList::decodeHost).collect(toList());
  }

  public List<Address> getRelays() {
    return decodeAddresses(body.getRelaysList());
  }

  /** Unlike {@link #findHost}, parses no address. */
  public boolean containsHost(MachineId machine) {
    return body.getHostsList().stream()
        .anyMatch(host -> host.getMachineId().equals(machine.bytes()));
  }

  public @Nullable FleetHost findHost(MachineId machine) {
    for (ListedHost host : body.getHostsList()) {
      if (host.getMachineId().equals(machine.bytes())) {
        return decodeHost(host);
      }
    }
    return null;
  }

  /** Returns the hosts of {@code groupId} by rendezvous hashing, best rank first. */
  public List<Endpoint> selectHosts(GroupId groupId) {
    return rankHosts(groupId, HOSTS_PER_GROUP).stream()
        .map(host -> decodeHost(host).endpoint())
        .collect(toList());
  }

  /** Returns the ids of {@link #selectHosts} without parsing any address. */
  public List<MachineId> selectHostIds(GroupId groupId) {
    return rankHosts(groupId, HOSTS_PER_GROUP).stream()
        .map(host -> new MachineId(host.getMachineId()))
        .collect(toList());
  }

  /** Returns the hosts that take over the group when those of {@link #selectHosts} are drained. */
  public List<Endpoint> selectSuccessors(GroupId groupId) {
    return rankHosts(groupId, 2 * HOSTS_PER_GROUP).stream()
        .skip(HOSTS_PER_GROUP)
        .map(host -> decodeHost(host).endpoint())
        .collect(toList());
  }

  private Collection<ListedHost> rankHosts(GroupId groupId, int hostCount) {
    NavigableMap<ByteString, ListedHost> hostsByScore = new TreeMap<>(Bytes.ORDER);
    for (ListedHost host : body.getHostsList()) {
      hostsByScore.put(
          Hashes.computeHash("dundb/host-rank", groupId.bytes(), host.getStableIdBytes()), host);
      if (hostsByScore.size() > hostCount) {
        hostsByScore.pollLastEntry();
      }
    }
    return hostsByScore.values();
  }

  public SignedHostList toDocument() {
    return document;
  }

  public ByteString toByteString() {
    return document.toByteString();
  }

  @Override
  public String toString() {
    return "HostList[version=" + getVersion() + ", hostCount=" + body.getHostsCount() + "]";
  }

  private static ByteString computeSignedHash(ByteString body) {
    return Hashes.computeHash("dundb/host-list", body);
  }

  private static FleetHost decodeHost(ListedHost host) {
    return new FleetHost(
        host.getStableId(),
        new Endpoint(new MachineId(host.getMachineId()), decodeAddresses(host.getAddressesList())));
  }

  private static List<Address> decodeAddresses(List<String> uris) {
    return uris.stream().map(Address::new).collect(toList());
  }
}
