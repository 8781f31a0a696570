package app.dunhollow.db.rig;

import app.dunhollow.db.rig.demo.DemoCommand;
import app.dunhollow.db.rig.demo.UpCommand;
import app.dunhollow.db.server.command.CommandProvider;
import java.util.List;

/** Adds {@code demo}, {@code up} and {@code rig} to the {@code dundb} command. */
public final class RigCommandProvider implements CommandProvider {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(DemoCommand.class, UpCommand.class, RigCommand.class);
  }
}
