package app.dunhollow.db.internal;

import app.dunhollow.db.DeviceKeyStore;
import app.dunhollow.db.FleetAuthorizer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The values that a {@link app.dunhollow.db.DeviceBuilder} has collected. */
public final class DeviceOptions {
  public final Path dataDirectory;
  public final List<String> relays = new ArrayList<>();
  public @Nullable String listenAddress;
  public @Nullable String proxyUri;
  public boolean lanDiscovery;
  public @Nullable FleetAuthorizer fleetAuthorizer;
  public @Nullable DeviceKeyStore keyStore;
  public @Nullable Executor listenerExecutor;
  public @Nullable ThreadPools threadPools;

  public DeviceOptions(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }
}
