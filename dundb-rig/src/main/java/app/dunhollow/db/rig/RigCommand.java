package app.dunhollow.db.rig;

import picocli.CommandLine.Command;

/** {@code dundb rig}: the parent of the test and benchmark commands. */
@Command(
    name = "rig",
    mixinStandardHelpOptions = true,
    description = "Test rig: emulated networks, benchmarks, simulation and fault injection.",
    subcommands = {})
public final class RigCommand {}
