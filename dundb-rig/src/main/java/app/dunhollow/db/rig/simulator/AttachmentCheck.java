package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.rig.simulator.PhotoWorkload.Photo;
import app.dunhollow.db.rig.simulator.SimulatedMachine.CommitFault;
import app.dunhollow.db.server.attachment.MemoryBucket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * In a new group: devices add, copy, delete and read attachments under faults, and lose their disks
 * or their membership. A new member must then read the attachment of every replicated row. At last
 * an offline edit revives a deleted attachment, and a purge must erase all of them.
 */
final class AttachmentCheck {
  /** Covers the longest retry delays, and some megabytes at 1 Mbit/s. */
  private static final long TIMEOUT_MILLIS = 300_000;

  private static final long RETENTION_MILLIS = 240_000;

  private final World world;
  private final Choices choices;
  private final @Nullable FleetOperator fleet;
  private final NetworkFaults network;
  private final ProbeGroup probe;
  private final PhotoWorkload workload;
  private final @Nullable MemoryBucket bucket;
  private final List<SimulatedDevice> devices = new ArrayList<>();
  private final Set<SimulatedMachine> backedUp = new LinkedHashSet<>();

  /** The restored devices, and those whose join the founder lacked at a removal. */
  private final Set<SimulatedDevice> mayBeUnconfirmed = new LinkedHashSet<>();

  private boolean hasPurged;

  /** Without hosts: a lost device that is still a member. */
  private @Nullable SimulatedDevice silentlyLost;

  /** A disk was lost, and the owners may not have been refilled yet. */
  private boolean degraded;

  AttachmentCheck(World world, Choices choices, @Nullable FleetOperator fleet) {
    this.world = world;
    this.choices = choices;
    this.fleet = fleet;
    network = new NetworkFaults(world);
    bucket = fleet != null && choices.drawPercent(35) ? new MemoryBucket() : null;
    world.hosts.forEach(SimulatedHost::crash);
    world.attachments.enable(choices, bucket);
    probe = new ProbeGroup(world, choices, fleet == null ? null : fleet.getCredential());
    workload = new PhotoWorkload(probe.group, choices);
  }

  void runScenario() {
    // Only the purges cause checkpoints, until the offline edit.
    probe.group.hasRetention = true;
    devices.add(probe.founder.device);
    PhotoWorkload.execute(
        probe.founder,
        "CREATE TABLE " + PhotoWorkload.TABLE + " (id INTEGER PRIMARY KEY, photo TEXT ATTACHMENT)");
    for (int count = 0; count < 3; count++) {
      addDevice();
    }
    waitUntil(
        Invariant.LEVEL_RISES, "able to purge", () -> CompactionWorkload.canCompact(getFounder()));
    for (int stepCount = choices.drawInt(20, 60); stepCount > 0; stepCount--) {
      advanceTime(choices.drawLogUniform(8_000));
      runStep(getReplica(choices.pickOne(devices)));
    }
    healAndRepair();
    checkPromisedRows();
    if (choices.drawPercent(50)) {
      reviveWithinRetention();
    }
    deleteAllAndPurge();
  }

  private void runStep(DeviceReplica device) {
    boolean usable = device.device.isResponsive() && device.isMember();
    Map<Long, Photo> rows = usable ? workload.readRows(device) : Map.of();
    Long rowId = rows.isEmpty() ? null : choices.pickOne(List.copyOf(rows.keySet()));
    Photo photo = rowId == null ? null : rows.get(rowId);
    int action = choices.drawInt(0, 19);
    if (action < 5 && usable) {
      workload.addPhoto(device);
    } else if (action < 8 && photo != null) {
      int start = choices.drawInt(0, photo.getId().getSegmentCount() - 1);
      var unused =
          workload.readPhoto(
              device,
              photo,
              start,
              choices.drawInt(start + 1, photo.getId().getSegmentCount()),
              20_000);
    } else if (action < 10 && photo != null) {
      workload.copyPhoto(device, photo);
    } else if (action < 12 && rowId != null) {
      workload.deleteRow(device, rowId);
    } else if (action < 14) {
      healFaults();
    } else {
      injectFault(device.device);
    }
  }

  private void injectFault(SimulatedDevice device) {
    SimulatedMachine machine =
        fleet != null && choices.drawPercent(50) ? choices.pickOne(world.hosts) : device;
    switch (choices.drawInt(0, 9)) {
      case 0, 1 -> network.partitionMachines();
      case 2 -> machine.crash();
      case 3 -> {
        if (machine.isHealthy()) {
          machine.setCommitFault(choices.pickOne(List.of(CommitFault.values())));
        }
      }
      case 4 -> {
        if (CompactionWorkload.canCompact(getFounder())) {
          hasPurged = true;
          CompactionWorkload.purge(getFounder());
        }
      }
      case 5 -> damageCopy(machine);
      case 6 -> {
        if (bucket != null) {
          world.trace.logEvent("the bucket fails");
          bucket.setAvailable(false);
        }
        machine.saveBackup();
        world.attachments.saveBackup(machine);
        backedUp.add(machine);
      }
      default -> {
        if (machine instanceof SimulatedHost host) {
          loseHost(host);
        } else {
          loseDevice(device);
        }
      }
    }
  }

  /** Only one copy of each attachment is damaged, and only while two others exist. */
  private void damageCopy(SimulatedMachine machine) {
    List<SimulatedMachine> lasting = fleet == null ? List.copyOf(devices) : listOwners();
    choices
        .pickMatching(
            workload.photos,
            photo ->
                !photo.damaged
                    && world
                        .attachments
                        .getDisk(machine)
                        .getDirectory(probe.group.getId())
                        .listNames()
                        .contains(photo.getId().toString())
                    && lasting.stream().filter(each -> readEntry(each, photo).isAvailable()).count()
                        >= 3)
        .ifPresent(
            photo -> {
              photo.damaged = true;
              world.trace.logEvent(machine + " has a flipped bit in " + photo);
              world.trace.countState(RareState.ATTACHMENT_DAMAGED);
              world
                  .attachments
                  .getDisk(machine)
                  .getDirectory(probe.group.getId())
                  .flipBit(
                      photo.getId().toString(),
                      choices.drawInt(0, (int) photo.getId().getStoredBytes() - 1));
            });
  }

  private void loseHost(SimulatedHost host) {
    if (listOwners().size() < HostList.HOSTS_PER_GROUP) {
      return;
    }
    if (degraded) {
      healAndRepair();
    }
    degraded = true;
    world.trace.countState(RareState.ATTACHMENT_DISK_LOST);
    if (choices.drawPercent(30)) {
      requireNonNull(fleet).changeFleet(choices);
    } else if (backedUp.contains(host)) {
      host.restoreBackup();
      world.attachments.restoreBackup(host);
      world.recordDiskLoss(host, RareState.HOST_RESTORED);
    } else {
      host.eraseDisk();
      world.attachments.eraseDisk(host);
      world.recordDiskLoss(host, RareState.HOST_ERASED);
    }
  }

  /** Without hosts, two copies cover the loss of one device. */
  private void loseDevice(SimulatedDevice device) {
    if (device.equals(probe.founder.device) || devices.size() < 3 || (fleet == null && degraded)) {
      return;
    }
    degraded |= fleet == null;
    workload.abandonWrites(device);
    if (backedUp.contains(device)) {
      mayBeUnconfirmed.add(device);
      device.restoreBackup();
      world.attachments.restoreBackup(device);
      world.recordDiskLoss(device, RareState.DEVICE_RESTORED);
      return;
    }
    devices.remove(device);
    world.trace.logEvent(device + " is lost");
    DeviceReplica founder = getFounder();
    if (founder.canAdminister() && founder.getMembership().getMemberId(device.getId()) != null) {
      world.trace.countState(RareState.ATTACHMENT_HOLDER_REMOVED);
      devices.stream()
          .filter(other -> founder.getMembership().getMemberId(other.getId()) == null)
          .forEach(mayBeUnconfirmed::add);
      new MembershipWorkload(probe.group).removeOtherMember(founder, getReplica(device));
      advanceTime(choices.drawLogUniform(10_000));
    } else if (fleet == null) {
      silentlyLost = device;
    }
    device.crash();
  }

  private void healFaults() {
    network.healNetwork();
    world.hosts.forEach(SimulatedHost::recover);
    devices.forEach(SimulatedDevice::recover);
    if (bucket != null) {
      bucket.setAvailable(true);
    }
  }

  /**
   * Waits until every write is replicated, unless it copies a lost one, and every owner, or else
   * two devices, have it.
   */
  private void healAndRepair() {
    if (silentlyLost != null) {
      ageHolderMarkers(silentlyLost);
    }
    healFaults();
    advanceTime(ProbeGroup.TIMEOUT_MILLIS);
    for (SimulatedDevice device : devices) {
      workload
          .readRows(getReplica(device))
          .forEach(
              (rowId, photo) -> {
                if (photo.mayHaveOpenClaim && !workload.promisedRows.containsValue(photo)) {
                  workload.deleteRow(getReplica(device), rowId);
                }
              });
    }
    waitUntil(Invariant.ATTACHMENTS_REPLICATE, "replicated", () -> !workload.hasOpenWrite());
    for (SimulatedMachine owner : listOwners()) {
      for (Photo photo : workload.promisedRows.values()) {
        waitUntil(
            Invariant.ATTACHMENTS_REPLICATE,
            "storing " + photo + " on " + owner,
            () -> mayBeErased(photo) || readEntry(owner, photo).isAvailable());
      }
    }
    for (Photo photo : fleet == null ? workload.promisedRows.values() : List.<Photo>of()) {
      waitUntil(
          Invariant.ATTACHMENTS_REPLICATE,
          "storing " + photo + " on two devices",
          () ->
              mayBeErased(photo)
                  || devices.stream()
                          .filter(device -> readEntry(device, photo).isAvailable())
                          .count()
                      >= 2);
    }
    degraded &= fleet == null;
  }

  /** Stands for the 30 days after which the other devices replace the copies on {@code lost}. */
  private void ageHolderMarkers(SimulatedDevice lost) {
    String marker =
        AttachmentEntry.createMarker(
            AttachmentEntry.HOLDER, AttachmentEntry.getFingerprint(lost.getId()));
    for (SimulatedDevice device : devices) {
      device.crash();
      for (Photo photo : workload.photos) {
        world
            .attachments
            .getDisk(device)
            .getDirectory(probe.group.getId())
            .setModifiedMillis(
                photo.getId() + "." + marker,
                world.scheduler.getWallMillis() - TimeUnit.DAYS.toMillis(31));
      }
    }
  }

  /** With hosts, every other device is offline meanwhile. */
  private void checkPromisedRows() {
    DeviceReplica joiner = addDevice();
    waitUntil(
        Invariant.NO_LOST_WRITE,
        "showing the replicated rows on " + joiner,
        () -> workload.readRows(joiner).keySet().containsAll(workload.promisedRows.keySet()));
    if (fleet != null) {
      network.cutOffMachines(
          devices.stream()
              .filter(device -> !device.equals(joiner.device))
              .<SimulatedMachine>map(device -> device)
              .toList());
    }
    Map<Photo, CompletableFuture<@Nullable ErrorCode>> reads = new LinkedHashMap<>();
    for (Photo photo : workload.promisedRows.values()) {
      reads.put(
          photo,
          workload.readPhoto(
              joiner, photo, 0, photo.getId().getSegmentCount(), TIMEOUT_MILLIS / 2));
    }
    reads.forEach(
        (photo, read) -> {
          waitUntil(Invariant.NO_LOST_ATTACHMENT, "done with reading " + photo, read::isDone);
          ErrorCode code = read.join();
          Invariant.NO_LOST_ATTACHMENT.check(
              code == null
                  || (mayBeErased(photo) && (code == ErrorCode.ATTACHMENT_ERASED || fleet == null)),
              () -> joiner + " reads " + photo + " as " + code);
          world.trace.countState(
              code == null ? RareState.ATTACHMENT_READ : RareState.ATTACHMENT_REVIVED_TOO_LATE);
        });
    network.healNetwork();
  }

  /** The editor never had the bytes, and returns after a checkpoint without the attachment. */
  private void reviveWithinRetention() {
    // An earlier purge would erase without a retention period.
    purgeAndWait();
    DeviceReplica editor = addDevice();
    PhotoWorkload.getEngine(getFounder()).getMembership().setRetention(RETENTION_MILLIS / 1_000);
    Photo photo = requireNonNull(workload.addPhoto(getFounder()));
    waitUntil(
        Invariant.ATTACHMENTS_REPLICATE,
        "replicated",
        () -> !workload.hasOpenWrite() && workload.readRows(editor).containsValue(photo));
    network.cutOffMachines(List.of(editor.machine));
    workload.deleteRow(getFounder(), Collections.max(workload.readRows(getFounder()).keySet()));
    workload.copyPhoto(editor, photo);
    advanceTime(choices.drawInt(0, (int) (RETENTION_MILLIS * 3 / 4)));
    network.healNetwork();
    advanceTime(2 * RETENTION_MILLIS);
    world.trace.countState(RareState.ATTACHMENT_REVIVED);
    // This one has no excuse.
    photo.wasDeleted = false;
    Invariant.ATTACHMENTS_REPLICATE.check(
        workload.promisedRows.containsValue(photo), () -> editor + " has not replicated " + photo);
    checkPromisedRows();
  }

  private void deleteAllAndPurge() {
    advanceTime(ProbeGroup.TIMEOUT_MILLIS);
    workload
        .readRows(getFounder())
        .keySet()
        .forEach(rowId -> workload.deleteRow(getFounder(), rowId));
    purgeAndWait();
    List<SimulatedMachine> machines = new ArrayList<>(devices);
    machines.addAll(world.hosts);
    for (Photo photo : workload.photos) {
      if (!photo.mayHaveOpenClaim) {
        for (SimulatedMachine machine : machines) {
          waitUntil(
              Invariant.PURGE_ERASES_ATTACHMENTS,
              "rid of " + photo + " on " + machine,
              () -> readEntry(machine, photo).content() == AttachmentEntry.Content.NONE);
        }
        waitUntil(
            Invariant.PURGE_ERASES_ATTACHMENTS,
            "rid of " + photo + " in the bucket",
            () ->
                bucket == null
                    || bucket.listAllKeys().stream()
                        .noneMatch(key -> key.contains(photo.getId().toString())));
        world.trace.countState(RareState.ATTACHMENT_ERASED);
      }
    }
  }

  private void purgeAndWait() {
    confirmLateJoiners();
    hasPurged = true;
    long startMillis = world.scheduler.getWallMillis();
    CompactionWorkload.purge(getFounder());
    for (SimulatedDevice device : devices) {
      waitUntil(
          Invariant.PURGE_ERASES,
          "purged on " + device,
          () ->
              getReplica(device).getReplica().getCheckpoints().getErasedBeforeMillis()
                  > startMillis);
    }
    advanceTime(ProbeGroup.TIMEOUT_MILLIS);
  }

  /** A device can have joined, or joined again, while a removal revoked its invitation. */
  private void confirmLateJoiners() {
    for (SimulatedDevice device : devices) {
      Invariant.RESTORE_KEEPS_MEMBER.check(
          mayBeUnconfirmed.contains(device)
              || !getFounder().getMembership().isUnconfirmed(device.getId()),
          () -> device + " is unconfirmed, although no removal has preceded its join");
    }
    if (new MembershipWorkload(probe.group).confirmDevices()) {
      advanceTime(ProbeGroup.TIMEOUT_MILLIS);
    }
  }

  /** Checks a promise in the step in which it is made, against what a loss of power would leave. */
  private void checkPromise(SimulatedDevice author, Photo photo) {
    List<SimulatedMachine> holders = new ArrayList<>(fleet == null ? devices : listOwners());
    int requiredCount = fleet == null ? 1 : holders.size() / 2 + 1;
    holders.remove(author);
    holders.removeIf(
        holder ->
            !readEntry(holder, photo).isAvailable()
                || readEntry(holder, photo).listClaims().isEmpty());
    Invariant.REPLICATED_COVERS_ATTACHMENTS.check(
        holders.size() >= requiredCount || degraded || photo.damaged || photo.wasDeleted,
        () ->
            author
                + " is replicated while only "
                + holders
                + " store "
                + photo
                + describeMachines());
  }

  private boolean mayBeErased(Photo photo) {
    return hasPurged && photo.wasDeleted && photo.wasCopied;
  }

  private DeviceReplica addDevice() {
    DeviceReplica joiner =
        probe.startJoin(
            new MembershipWorkload(probe.group)
                .createInvitation(
                    getFounder(), new InvitationOptions(Role.WRITER, 3_600_000, 0, false)));
    waitUntil(
        Invariant.JOIN_COMPLETES,
        "joined by " + joiner,
        () -> joiner.isMember() && joiner.isSynced());
    devices.add(joiner.device);
    return joiner;
  }

  private void waitUntil(Invariant invariant, String expectedState, BooleanSupplier condition) {
    for (long elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis += 1_000) {
      invariant.check(
          elapsedMillis < TIMEOUT_MILLIS,
          () -> "The group is not " + expectedState + describeMachines());
      advanceTime(1_000);
    }
  }

  private String describeMachines() {
    StringBuilder text = new StringBuilder();
    for (SimulatedDevice device : devices) {
      GroupStatus status = PhotoWorkload.getEngine(getReplica(device)).getStatus();
      text.append(
          "\n  " + device + ": replicated=" + status.replicated() + ", " + status.lastError());
      world.trace.printLine(device + " ends with " + workload.readRows(getReplica(device)));
    }
    for (SimulatedMachine machine : world.getMachines()) {
      world
          .attachments
          .readDurableIndex(machine, probe.group.getId())
          .listEntries()
          .forEach(entry -> world.trace.printLine(machine + " ends with " + entry));
    }
    return text.toString();
  }

  private void advanceTime(long millis) {
    for (long remainingMillis = millis; remainingMillis > 0; ) {
      long stepMillis = workload.hasOpenWrite() ? Math.min(remainingMillis, 50) : remainingMillis;
      world.scheduler.advanceTime(stepMillis);
      remainingMillis -= stepMillis;
      workload.collectPromises(this::checkPromise);
    }
  }

  private AttachmentEntry readEntry(SimulatedMachine machine, Photo photo) {
    return world.attachments.readDurableIndex(machine, probe.group.getId()).getEntry(photo.getId());
  }

  private List<SimulatedMachine> listOwners() {
    return world.hosts.stream()
        .filter(host -> probe.group.listOwners().contains(host.getId()))
        .<SimulatedMachine>map(host -> host)
        .toList();
  }

  private DeviceReplica getFounder() {
    return getReplica(probe.founder.device);
  }

  private DeviceReplica getReplica(SimulatedDevice device) {
    return device.findReplica(probe.group).orElseThrow();
  }
}
