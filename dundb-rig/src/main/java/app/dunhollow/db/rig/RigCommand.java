package app.dunhollow.db.rig;

import app.dunhollow.db.rig.bench.BenchCommand;
import app.dunhollow.db.rig.checker.CheckHistoryCommand;
import app.dunhollow.db.rig.devices.DevicesCommand;
import app.dunhollow.db.rig.faulttest.FaultTestCommand;
import app.dunhollow.db.rig.network.RigProxyCommand;
import app.dunhollow.db.rig.network.RigRelayCommand;
import app.dunhollow.db.rig.simulator.SimulateCommand;
import picocli.CommandLine.Command;

/** {@code dundb rig}: the parent of the test and benchmark commands. */
@Command(
    name = "rig",
    description = "Test rig: emulated networks, benchmarks, simulation and fault injection.",
    subcommands = {
      DevicesCommand.class,
      RigRelayCommand.class,
      RigProxyCommand.class,
      BenchCommand.class,
      SimulateCommand.class,
      FaultTestCommand.class,
      CheckHistoryCommand.class,
    })
public final class RigCommand {}
