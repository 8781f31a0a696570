package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.fleetbench.FleetBenchCommand;
import app.dunhollow.db.rig.fleetbench.FleetReportCommand;
import app.dunhollow.db.rig.groupbench.ClassroomBenchCommand;
import app.dunhollow.db.rig.groupbench.GroupBenchCommand;
import app.dunhollow.db.rig.handshake.HandshakeBenchCommand;
import app.dunhollow.db.rig.relaybench.RelayBenchCommand;
import app.dunhollow.db.rig.sqlbench.SqlBenchCommand;
import app.dunhollow.db.rig.storage.StorageBenchmarkCommand;
import picocli.CommandLine.Command;

/** {@code dundb rig bench}: the parent of the benchmarks. */
@Command(
    name = "bench",
    description = "Runs a benchmark and checks its results.",
    subcommands = {
      JoinBenchCommand.class,
      StartBenchCommand.class,
      GroupsBenchCommand.class,
      RestoreBenchCommand.class,
      CommitsBenchCommand.class,
      ReconnectBenchCommand.class,
      RelayBenchCommand.class,
      HealBenchCommand.class,
      PhotosBenchCommand.class,
      LargeFileBenchCommand.class,
      GroupBenchCommand.class,
      ClassroomBenchCommand.class,
      IdleBenchCommand.class,
      LinkBenchCommand.class,
      FleetBenchCommand.class,
      FleetReportCommand.class,
      FloorsBenchCommand.class,
      HandshakeBenchCommand.class,
      SnapshotBenchCommand.class,
      MembershipBenchCommand.class,
      UseLimitBenchCommand.class,
      SqlBenchCommand.class,
      StorageBenchmarkCommand.class,
    })
public final class BenchCommand {}
