package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.fleet.wire.HostListBody;
import app.dunhollow.db.replication.fleet.wire.ListedHost;
import app.dunhollow.db.replication.fleet.wire.SignedHostList;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The ordinary lists that stand for a zoned list in groups' records, where every release takes the
 * three best-ranked hosts. An <b>owner list</b> names one possible triple of owners. The
 * <b>fallback list</b> names all hosts, for a founder that knows no zones; its version is lower, so
 * the hosts replace it. The zoned list has only their signatures. See journal/zones.md.
 */
final class DerivedLists {
  /** Bounds the signatures at 64 KB. Three zones of ten hosts have this many triples. */
  static final int MAX_TRIPLE_COUNT = 1_000;

  private static final Pattern ZONE_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,63}");

  private final HostListBody zoned;

  /** The ascending host indexes of each triple, in lexicographic order. */
  private final List<int[]> triples = new ArrayList<>();

  /** Throws {@link IllegalArgumentException} unless the hosts of {@code zoned} have valid zones. */
  DerivedLists(HostListBody zoned) {
    this.zoned = zoned;
    List<String> zones = new ArrayList<>();
    for (ListedHost host : zoned.getHostsList()) {
      if (host.getZone().isEmpty()) {
        throw new IllegalArgumentException(
            "Host " + host.getStableId() + " has no zone, but other hosts have one");
      }
      if (!ZONE_PATTERN.matcher(host.getZone()).matches()) {
        throw new IllegalArgumentException(
            "The zone of host "
                + host.getStableId()
                + " is not 1 to 63 letters, digits, '.', '_' or '-'");
      }
      zones.add(host.getZone());
    }
    int zoneCount = new HashSet<>(zones).size();
    if (zoneCount < HostList.HOSTS_PER_GROUP) {
      throw new IllegalArgumentException(
          "The hosts are in "
              + zoneCount
              + " zones, expected at least "
              + HostList.HOSTS_PER_GROUP);
    }
    for (int first = 0; first < zones.size(); first++) {
      for (int second = first + 1; second < zones.size(); second++) {
        if (!zones.get(first).equals(zones.get(second))) {
          addTriples(zones, first, second);
        }
      }
    }
  }

  int getTripleCount() {
    return triples.size();
  }

  /** Returns the value of {@code derived_signatures}. */
  ByteString signLists(Identity operator) {
    ByteString signatures = HostList.signBody(operator, createFallbackBody());
    for (int[] triple : triples) {
      signatures = signatures.concat(HostList.signBody(operator, createOwnerBody(triple)));
    }
    return signatures;
  }

  SignedHostList.Builder createFallbackList() {
    return createDocument(createFallbackBody(), 0);
  }

  /**
   * Returns the index of the triple of the hosts at {@code hostIndexes}, which are in three zones.
   */
  int findTriple(List<Integer> hostIndexes) {
    int[] triple = hostIndexes.stream().mapToInt(Integer::intValue).sorted().toArray();
    return Collections.binarySearch(
        triples,
        triple,
        Comparator.<int[]>comparingInt(each -> each[0])
            .thenComparingInt(each -> each[1])
            .thenComparingInt(each -> each[2]));
  }

  SignedHostList createOwnerList(int tripleIndex) {
    return createDocument(createOwnerBody(triples.get(tripleIndex)), 1 + tripleIndex).build();
  }

  private void addTriples(List<String> zones, int first, int second) {
    for (int third = second + 1; third < zones.size(); third++) {
      if (zones.get(third).equals(zones.get(first)) || zones.get(third).equals(zones.get(second))) {
        continue;
      }
      if (triples.size() == MAX_TRIPLE_COUNT) {
        throw new IllegalArgumentException(
            "The zones allow more than "
                + MAX_TRIPLE_COUNT
                + " triples of owners, which is the limit; three zones can have ten hosts each");
      }
      triples.add(new int[] {first, second, third});
    }
  }

  private ByteString createFallbackBody() {
    HostListBody.Builder body = createEmptyBody().setVersion(zoned.getVersion() - 1);
    zoned.getHostsList().forEach(host -> body.addHosts(host.toBuilder().clearZone()));
    return body.build().toByteString();
  }

  private ByteString createOwnerBody(int[] triple) {
    HostListBody.Builder body = createEmptyBody();
    for (int index = 0; index < zoned.getHostsCount(); index++) {
      if (Arrays.binarySearch(triple, index) >= 0) {
        body.addHosts(zoned.getHosts(index));
      } else {
        body.addOtherHosts(zoned.getHosts(index));
      }
    }
    return body.build().toByteString();
  }

  private HostListBody.Builder createEmptyBody() {
    return zoned.toBuilder().clearHosts().clearDerivedSignatures().setDerived(true);
  }

  private SignedHostList.Builder createDocument(ByteString body, int signatureIndex) {
    int offset = signatureIndex * Identity.SIGNATURE_LENGTH;
    return SignedHostList.newBuilder()
        .setFormatVersion(HostList.FORMAT_VERSION)
        .setBody(body)
        .setOperatorSignature(
            zoned.getDerivedSignatures().substring(offset, offset + Identity.SIGNATURE_LENGTH));
  }
}
