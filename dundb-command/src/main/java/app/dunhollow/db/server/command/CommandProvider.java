package app.dunhollow.db.server.command;

import java.util.List;

/** A service through which an optional jar on the class path adds commands to {@code dundb}. */
public interface CommandProvider {
  /** Returns classes that are annotated with {@link picocli.CommandLine.Command}. */
  List<Class<?>> listCommands();
}
