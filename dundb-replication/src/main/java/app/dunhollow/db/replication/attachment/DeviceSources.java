package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a device fetches attachments: its hosts first, and then members and former hosts. */
final class DeviceSources implements SourcePolicy {
  /** Without a session, a read dials this many members in each round. */
  private static final int MAX_DIALED_MEMBER_COUNT = 4;

  /** The hosts have had about three seconds after this many rounds. */
  private static final int HOST_ROUND_COUNT = 6;

  private final AttachmentIndex index;
  private final Supplier<@Nullable GroupView> views;
  private @Nullable MachineId latestSource;

  DeviceSources(AttachmentIndex index, Supplier<@Nullable GroupView> views) {
    this.index = index;
    this.views = views;
  }

  @Override
  public List<Endpoint> listSources(int round) {
    GroupView present = views.get();
    if (present == null || present.isDeleted()) {
      return List.of();
    }
    List<Endpoint> sources =
        new ArrayList<>(present.hasHosts() ? present.listTargets() : List.of());
    boolean needsMembers =
        round >= HOST_ROUND_COUNT || present.connected().stream().noneMatch(present::isHost);
    List<Endpoint> unconnected = new ArrayList<>();
    for (Endpoint device : present.listDevices(present.devices().keySet())) {
      (present.connected().contains(device.id()) ? sources : unconnected).add(device);
    }
    if (needsMembers && !unconnected.isEmpty()) {
      Collections.rotate(unconnected, -round * MAX_DIALED_MEMBER_COUNT);
      sources.addAll(unconnected.subList(0, Math.min(unconnected.size(), MAX_DIALED_MEMBER_COUNT)));
    }
    // After a move, the former hosts can still be sending it to the present ones.
    List<Endpoint> formerHosts = new ArrayList<>();
    present.formerFleets().forEach(formerHosts::addAll);
    if (round >= HOST_ROUND_COUNT && !formerHosts.isEmpty()) {
      sources.add(formerHosts.get(round % formerHosts.size()));
    }
    sources.sort(
        Comparator.comparing((Endpoint source) -> !present.connected().contains(source.id()))
            .thenComparing(source -> !present.isHost(source.id()))
            .thenComparing(source -> !source.id().equals(latestSource)));
    return sources;
  }

  @Override
  public boolean isErased(AttachmentId id, Set<MachineId> erasedPeers, Set<MachineId> absentPeers) {
    GroupView present = views.get();
    if (present == null) {
      return false;
    }
    if (present.hasHosts()) {
      return 2 * erasedPeers.stream().filter(present::isHost).count() > present.hosts().size();
    }
    // Any writer can be the holder of an attachment that an offline edit has revived.
    return (!erasedPeers.isEmpty() || index.getEntry(id).hasMarker(AttachmentEntry.ERASED))
        && present.writers().stream()
            .allMatch(writer -> erasedPeers.contains(writer) || absentPeers.contains(writer));
  }

  @Override
  public void onSourceFound(AttachmentId id, MachineId peer) {
    latestSource = peer;
    GroupView present = requireNonNull(views.get());
    if (present.isHost(peer) || present.writers().contains(peer)) {
      index.updateMarkers(id, entry -> entry.withMarker(present.createHolderMarker(peer)));
    }
  }
}
