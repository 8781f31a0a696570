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

  static final int FORMAT_VERSION = 1;

  /** The format of a list with zones, which no record of a group may contain. */
  private static final int ZONED_FORMAT_VERSION = 2;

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
  private final boolean derived;

  /** In an owner list: the fleet's remaining hosts. */
  private final List<FleetHost> otherHosts;

  /** Null unless this is a zoned list. */
  private final @Nullable DerivedLists derivedLists;

  /** By the index of their triple. */
  private final Map<Integer, HostList> ownerLists = new ConcurrentHashMap<>(0);

  private volatile boolean verified;

  private HostList(
      SignedHostList document, HostListBody body, @Nullable DerivedLists derivedLists) {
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
    this.derivedLists = derivedLists;
    derived = body.getDerived();
    otherHosts = body.getOtherHostsList().stream().map(HostList::decodeHost).collect(toList());
    ranking = new HostRanking(hosts, /* zoned= */ derivedLists != null, /* cached= */ !derived);
  }

  /**
   * Signs a list, or throws {@link IllegalArgumentException}. A greater {@code version} replaces a
   * smaller one. Either all {@code hosts} have a zone, or none.
   */
  public static HostList create(
      Identity operator, long version, List<FleetHost> hosts, List<Address> relays) {
    HostListBody.Builder body =
        HostListBody.newBuilder().setOperator(operator.getId().bytes()).setVersion(version);
    for (FleetHost host : hosts) {
      ListedHost.Builder listed =
          ListedHost.newBuilder()
              .setStableId(host.stableId())
              .setZone(host.zone())
              .setMachineId(host.endpoint().id().bytes());
      host.endpoint().addresses().forEach(address -> listed.addAddresses(address.uri()));
      body.addHosts(listed);
    }
    relays.forEach(relay -> body.addRelays(relay.uri()));
    SignedHostList.Builder document = SignedHostList.newBuilder();
    if (hosts.stream().allMatch(host -> host.zone().isEmpty())) {
      ByteString bodyBytes = body.build().toByteString();
      document
          .setFormatVersion(FORMAT_VERSION)
          .setBody(bodyBytes)
          .setOperatorSignature(signBody(operator, bodyBytes));
    } else {
      body.setDerivedSignatures(new DerivedLists(body.build()).signLists(operator));
      ByteString bodyBytes = body.build().toByteString();
      document.setZonedList(
          SignedHostList.newBuilder()
              .setFormatVersion(ZONED_FORMAT_VERSION)
              .setBody(bodyBytes)
              .setOperatorSignature(operator.signHash(computeZonedHash(bodyBytes)))
              .build()
              .toByteString());
    }
    return parse(document.build().toByteString());
  }

  /**
   * Reverses {@link #toByteString} of a fleet's own list, and verifies it; throws {@link
   * IllegalArgumentException}.
   */
  public static HostList parse(ByteString bytes) {
    try {
      SignedHostList document = SignedHostList.parseFrom(bytes);
      if (!document.getZonedList().isEmpty()) {
        return parseZonedList(document.getZonedList());
      }
      HostList list = fromTrustedDocument(document);
      // Every member has such a list, and a host that adopted it would hand over its groups.
      if (list.derived) {
        throw new IllegalArgumentException(
            "Host list belongs to a group's records, and not to a fleet");
      }
      list.verify();
      return list;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed host list", e);
    }
  }

  private static HostList parseZonedList(ByteString bytes) throws InvalidProtocolBufferException {
    SignedHostList zoned = SignedHostList.parseFrom(bytes);
    checkFormat(zoned, ZONED_FORMAT_VERSION);
    HostListBody body = HostListBody.parseFrom(zoned.getBody());
    checkSignature(new MachineId(body.getOperator()), computeZonedHash(zoned.getBody()), zoned);
    DerivedLists derivedLists = new DerivedLists(body);
    Bytes.checkLength(
        "Signatures of derived lists",
        body.getDerivedSignatures(),
        (1 + derivedLists.getTripleCount()) * Identity.SIGNATURE_LENGTH);
    // Hosts compare documents, so this one depends only on what the operator has signed.
    SignedHostList.Builder signedPart =
        SignedHostList.newBuilder()
            .setFormatVersion(ZONED_FORMAT_VERSION)
            .setBody(zoned.getBody())
            .setOperatorSignature(zoned.getOperatorSignature());
    HostList list =
        new HostList(
            derivedLists
                .createFallbackList()
                .setZonedList(signedPart.build().toByteString())
                .build(),
            body,
            derivedLists);
    list.checkHosts();
    list.verified = true;
    return list;
  }

  /**
   * Decodes the list in a group's record, without {@link #verify}; throws {@link
   * IllegalArgumentException}.
   */
  public static HostList fromTrustedDocument(SignedHostList document) {
    checkFormat(document, FORMAT_VERSION);
    ByteString signature = document.getOperatorSignature();
    WeakReference<HostList> reference = SHARED_LISTS.get(signature);
    HostList list = reference == null ? null : reference.get();
    if (list != null && list.document.equals(document)) {
      return list;
    }
    try {
      list = new HostList(document, HostListBody.parseFrom(document.getBody()), null);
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
    checkSignature(operator, computeSignedHash(document.getBody()), document);
    checkHosts();
    verified = true;
  }

  private void checkHosts() {
    Set<String> stableIds = new HashSet<>();
    Set<MachineId> machineIds = new HashSet<>();
    for (FleetHost host : hosts) {
      if (!stableIds.add(host.stableId()) || !machineIds.add(host.endpoint().id())) {
        throw new IllegalArgumentException(
            "Host list repeats the stable id or the key of host " + host.stableId());
      }
    }
  }

  public MachineId getOperator() {
    return operator;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the size of the fleet, of which an owner list names only three as hosts. */
  public int getHostCount() {
    return hosts.size() + otherHosts.size();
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

  public boolean hasZones() {
    return derivedLists != null;
  }

  /** Returns the list that the records of {@code groupId} name, which selects the same hosts. */
  public HostList getRecordedList(GroupId groupId) {
    if (derivedLists == null) {
      return this;
    }
    DerivedLists lists = derivedLists;
    return ownerLists.computeIfAbsent(
        lists.findTriple(ranking.getPlacement(groupId).hostIndexes()),
        index -> fromTrustedDocument(lists.createOwnerList(index)));
  }

  /**
   * Returns the hosts of {@code groupId}, best rank first. With zones, each is the best of its
   * zone.
   */
  public List<Endpoint> selectHosts(GroupId groupId) {
    return ranking.getPlacement(groupId).endpoints();
  }

  /** Returns the ids of {@link #selectHosts}. */
  public List<MachineId> selectHostIds(GroupId groupId) {
    return ranking.getPlacement(groupId).ids();
  }

  /** Returns the hosts that take over the group when those of {@link #selectHosts} are drained. */
  public List<Endpoint> selectSuccessors(GroupId groupId) {
    if (!otherHosts.isEmpty()) {
      return new HostRanking(otherHosts, /* zoned= */ true, /* cached= */ false)
          .getPlacement(groupId)
          .endpoints();
    }
    return ranking.rankHosts(groupId, 2 * HOSTS_PER_GROUP).stream()
        .map(index -> hosts.get(index).endpoint())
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

  static ByteString signBody(Identity operator, ByteString body) {
    return operator.signHash(computeSignedHash(body));
  }

  private static void checkFormat(SignedHostList document, int expectedVersion) {
    if (document.getFormatVersion() != expectedVersion) {
      throw new IllegalArgumentException(
          "Host list has format version "
              + document.getFormatVersion()
              + ", expected "
              + expectedVersion);
    }
    Bytes.checkLength(
        "Host list signature", document.getOperatorSignature(), Identity.SIGNATURE_LENGTH);
  }

  private static void checkSignature(MachineId operator, ByteString hash, SignedHostList document) {
    if (!Identity.verifySignature(operator, hash, document.getOperatorSignature())) {
      throw new IllegalArgumentException("Host list is not signed by its operator " + operator);
    }
  }

  /** The format version is not signed, so each format has its own domain. */
  private static ByteString computeZonedHash(ByteString body) {
    return Hashes.computeHash("dundb/zoned-host-list", body);
  }

  private static ByteString computeSignedHash(ByteString body) {
    return Hashes.computeHash("dundb/host-list", body);
  }

  private static FleetHost decodeHost(ListedHost host) {
    return new FleetHost(
        host.getStableId(),
        new Endpoint(new MachineId(host.getMachineId()), decodeAddresses(host.getAddressesList())),
        host.getZone());
  }

  private static List<Address> decodeAddresses(List<String> uris) {
    return uris.stream().map(Address::new).collect(toList());
  }
}
