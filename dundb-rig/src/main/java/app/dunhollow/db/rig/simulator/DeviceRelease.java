package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.snapshot.SnapshotEncoder;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import com.google.protobuf.ByteString;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the production tables of one device act like those of an earlier or a faulty release. */
final class DeviceRelease {
  private static final int UNKNOWN_FORMAT = 127;
  private static final List<Integer> TINY_CHUNK_VALUE_BYTES = List.of(100, 500, 2_000);

  /** The writes whose successors this device showed before it could read their format. */
  final Set<Write> overtakenWrites = Collections.newSetFromMap(new IdentityHashMap<>());

  /** A release can read the format that it writes. */
  final Set<ByteString> ownInvalidHeaders = new HashSet<>();

  private final SimulatedDevice device;

  /** The share of the commits and snapshots that this device reads with an unknown format. */
  private int unknownPercent;

  /** Null unless the next snapshot is invalid. */
  private @Nullable Random snapshotRandom;

  /** Whether each snapshot is invalid, and seems to equal the tables. */
  private boolean faulty;

  DeviceRelease(SimulatedDevice device) {
    this.device = device;
  }

  boolean isOutdated() {
    return unknownPercent > 0;
  }

  void markOutdated(Choices choices) {
    unknownPercent = Math.max(unknownPercent, choices.pickOne(List.of(20, 50, 100)));
    device.world.trace.logEvent(device + " is outdated, unknownPercent=" + unknownPercent);
  }

  /** Stops an outdated process, so that the next one knows every format. */
  void upgrade() {
    if (isOutdated()) {
      device.crash();
      unknownPercent = 0;
      device.world.trace.logEvent(device + " is upgraded");
    }
  }

  void setFaulty(boolean newFaulty) {
    faulty = newFaulty;
  }

  boolean isFaulty() {
    return faulty;
  }

  void invalidateNextSnapshot(Choices choices) {
    snapshotRandom = choices.createRandom();
  }

  /** A dynamic proxy also forwards the methods that have a default implementation. */
  ReplicatedState wrapTables(ReplicatedState tables) {
    return (ReplicatedState)
        Proxy.newProxyInstance(
            ReplicatedState.class.getClassLoader(),
            new Class<?>[] {ReplicatedState.class},
            (proxy, method, arguments) -> invokeMethod(tables, method, arguments));
  }

  private @Nullable Object invokeMethod(ReplicatedState tables, Method method, Object[] arguments)
      throws Throwable {
    switch (method.getName()) {
      case "hasUnknownCommitFormat" -> arguments[0] = convertPayload((ByteString) arguments[0]);
      case "applyCommit" -> arguments[1] = convertPayload((ByteString) arguments[1]);
      case "hasUnknownSnapshotFormat" -> arguments[0] = convertHeader((ByteString) arguments[0]);
      default -> {}
    }
    try {
      Object result =
          method.getName().equals("openSnapshot") && tables instanceof GroupDatabase database
              ? database.openSnapshot(selectChunkValueBytes())
              : method.invoke(tables, arguments);
      if (result instanceof SnapshotCheck && tables instanceof GroupDatabase database) {
        device.world.interruptions.recordVerificationStart(device, database.getStaging());
      }
      return result instanceof SnapshotSource source ? wrapSnapshot(source) : result;
    } catch (InvocationTargetException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private int selectChunkValueBytes() {
    return device
        .world
        .findChoices(Feature.TINY_CHUNKS)
        .map(choices -> choices.pickOne(TINY_CHUNK_VALUE_BYTES))
        .orElse(SnapshotEncoder.DEFAULT_CHUNK_VALUE_BYTES);
  }

  private ByteString convertPayload(ByteString payload) {
    return isUnknown(payload)
        ? ByteString.copyFrom(new byte[] {UNKNOWN_FORMAT}).concat(payload)
        : payload;
  }

  private ByteString convertHeader(ByteString header) {
    return !ownInvalidHeaders.contains(header) && isUnknown(header)
        ? HeaderChunk.newBuilder().setFormatVersion(UNKNOWN_FORMAT).build().toByteString()
        : header;
  }

  private boolean isUnknown(ByteString content) {
    boolean unknown = isOutdated() && Math.floorMod(content.hashCode(), 100) < unknownPercent;
    device.world.trace.countStateIf(unknown, RareState.UNKNOWN_FORMAT_RECEIVED);
    return unknown;
  }

  private SnapshotSource wrapSnapshot(SnapshotSource source) {
    Random random = faulty ? device.world.choices.createRandom() : snapshotRandom;
    snapshotRandom = null;
    return random == null ? source : new InvalidSnapshotSource(source, random, device);
  }
}
