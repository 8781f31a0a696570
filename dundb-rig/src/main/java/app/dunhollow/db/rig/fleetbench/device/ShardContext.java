package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.rig.fleetbench.socket.LinkConditions;
import app.dunhollow.db.rig.fleetbench.socket.ShardLoop;
import app.dunhollow.db.rig.fleetbench.socket.ShardSockets;
import app.dunhollow.db.transport.session.HandshakeQueue;
import java.util.Random;
import java.util.function.Consumer;

/** What the load devices of one {@link ShardLoop} share. Confined to that loop. */
final class ShardContext {
  final ShardLoop loop;
  final ShardSockets sockets;
  final LinkConditions conditions;
  final PopulationOptions options;
  final Random random;
  final Environment environment;

  /** Unused, because a load device accepts no session. */
  final HandshakeQueue handshakes;

  /** Replaced at the start of the first phase, which discards the timings of the setup. */
  OperationLog operations = new OperationLog(System.nanoTime());

  private final Consumer<String> failureHandler;
  private int nextDeviceNumber;

  ShardContext(
      ShardLoop loop,
      LinkConditions conditions,
      PopulationOptions options,
      long seed,
      Consumer<String> failureHandler) {
    this.loop = loop;
    this.conditions = conditions;
    this.options = options;
    this.failureHandler = failureHandler;
    sockets = new ShardSockets(loop, conditions);
    random = new Random(seed);
    environment = new Environment(Clock.SYSTEM, random, loop);
    handshakes = new HandshakeQueue(loop, Clock.SYSTEM, 0);
    nextDeviceNumber = random.nextInt();
  }

  int allocateDeviceNumber() {
    return nextDeviceNumber++;
  }

  boolean drawPercent(double percent) {
    return random.nextDouble(100) < percent;
  }

  long getNowMillis() {
    return Clock.SYSTEM.getMonotonicMillis();
  }

  /** Reports a wrong answer, which fails the benchmark. */
  void reportFailure(String description) {
    failureHandler.accept(description);
  }
}
