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
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The operator-signed, versioned list of a fleet's hosts and relays. Immutable. Every founding
 * record embeds one, so equal documents share one instance, which is decoded and verified once.
 */
public final class HostList {
  public static final int HOSTS_PER_GROUP = 3;
  public static final int MAX_HOST_COUNT = 1_000;

  private static final int FORMAT_VERSION = 1;

  private static final int MAX_SHARED_LIST_COUNT = 1_024;

  /** By signature. The references are weak, because any peer can send a list. */
  private static final Map<ByteString, WeakReference<HostList>> SHARED_LISTS =
      new ConcurrentHashMap<>();

  private final SignedHostList document;
  private final MachineId operator;
  private final long version;
  private final List<FleetHost> hosts;
  private final List<Address> relays;
  private final Map<MachineId, FleetHost> hostsById = new HashMap<>();
  private final HostRanking ranking;
  private volatile boolean verified;

  private HostList(SignedHostList document, HostListBody body) {
    if (body.getHostsCount() < 1 || body.getHostsCount() > MAX_HOST_COUNT) {
      throw new IllegalArgumentException(
          "Host list has " + body.getHostsCount() + " hosts, expected 1 to " + MAX_HOST_COUNT);
    }
    this.document = document;
    operator = new MachineId(body.getOperator());
    version = body.getVersion();
    hosts =
        Collections.unmodifiableList(
            body.getHostsList().stream().map(HostList::decodeHost).collect(toList()));
    relays = Collections.unmodifiableList(decodeAddresses(body.getRelaysList()));
    hosts.forEach(host -> hostsById.putIfAbsent(host.endpoint().id(), host));
    ranking = new HostRanking(hosts);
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
    ByteString signature = document.getOperatorSignature();
    Bytes.checkLength("Host list signature", signature, Identity.SIGNATURE_LENGTH);
    WeakReference<HostList> reference = SHARED_LISTS.get(signature);
    HostList list = reference == null ? null : reference.get();
    if (list != null && list.document.equals(document)) {
      return list;
    }
    try {
      list = new HostList(document, HostListBody.parseFrom(document.getBody()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed host list body", e);
    }
    if (SHARED_LISTS.size() >= MAX_SHARED_LIST_COUNT) {
      SHARED_LISTS.clear();
    }
    SHARED_LISTS.put(signature, new WeakReference<>(list));
    return list;
  }

  /** Throws {@link IllegalArgumentException} unless the signature and every entry are valid. */
  public void verify() {
    if (verified) {
      return;
    }
    if (!Identity.verifySignature(
        operator, computeSignedHash(document.getBody()), document.getOperatorSignature())) {
      throw new IllegalArgumentException("Host list is not signed by its operator " + operator);
    }
    Set<String> stableIds = new HashSet<>();
    Set<MachineId> machineIds = new HashSet<>();
    for (FleetHost host : hosts) {
      if (!stableIds.add(host.stableId()) || !machineIds.add(host.endpoint().id())) {
        throw new IllegalArgumentException(
            "Host list repeats the stable id or the key of host " + host.stableId());
      }
    }
    verified = true;
  }

  public MachineId getOperator() {
    return operator;
  }

  public long getVersion() {
    return version;
  }

  public int getHostCount() {
    return hosts.size();
  }

  public List<FleetHost> getHosts() {
    return hosts;
  }

  public List<Address> getRelays() {
    return relays;
  }

  public boolean containsHost(MachineId machine) {
    return hostsById.containsKey(machine);
  }

  public @Nullable FleetHost findHost(MachineId machine) {
    return hostsById.get(machine);
  }

  /** Returns the hosts of {@code groupId}, best rank first. The result is cached. */
  public List<Endpoint> selectHosts(GroupId groupId) {
    return ranking.getPlacement(groupId).endpoints();
  }

  /** Returns the ids of {@link #selectHosts}. */
  public List<MachineId> selectHostIds(GroupId groupId) {
    return ranking.getPlacement(groupId).ids();
  }

  /** Returns the hosts that take over the group when those of {@link #selectHosts} are drained. */
  public List<Endpoint> selectSuccessors(GroupId groupId) {
    return ranking.rankHosts(groupId, 2 * HOSTS_PER_GROUP).stream()
        .skip(HOSTS_PER_GROUP)
        .collect(toList());
  }

  public SignedHostList toDocument() {
    return document;
  }

  public ByteString toByteString() {
    return document.toByteString();
  }

  @Override
  public String toString() {
    return "HostList[version=" + getVersion() + ", hostCount=" + hosts.size() + "]";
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
