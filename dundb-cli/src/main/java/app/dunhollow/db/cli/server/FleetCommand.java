package app.dunhollow.db.cli.server;

import picocli.CommandLine.Command;

/** {@code dundb fleet}: the parent of the operator's commands. */
@Command(
    name = "fleet",
    description = "Manage the keys, the hosts and the groups of a fleet.",
    subcommands = {
      FleetInitCommand.class,
      FleetSubcommand.Add.class,
      FleetSubcommand.Drain.class,
      FleetSubcommand.Replace.class,
      FleetSubcommand.SetZones.class,
      FleetSubcommand.Status.class,
      FleetAuthorizeCommand.class,
      FleetGroupCommand.class,
    })
public final class FleetCommand {}
