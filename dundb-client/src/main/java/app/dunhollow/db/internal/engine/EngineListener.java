package app.dunhollow.db.internal.engine;

import app.dunhollow.db.ChangeEvent;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The callbacks of a {@link GroupEngine}. They run on its executor and must not block. */
public record EngineListener(Runnable onStatusChanged, Consumer<Supplier<ChangeEvent>> onChange) {
  public static final EngineListener NONE = new EngineListener(() -> {}, event -> {});
}
