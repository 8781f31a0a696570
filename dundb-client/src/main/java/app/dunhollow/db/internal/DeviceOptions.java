package app.dunhollow.db.internal;

import app.dunhollow.db.DeviceKeyStore;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.attachment.AttachmentCache;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetCredential;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The values that a {@link app.dunhollow.db.DeviceBuilder} has collected. */
public final class DeviceOptions {
  public final Path dataDirectory;
  public final List<Address> relays = new ArrayList<>();
  public final List<Address> advertisedAddresses = new ArrayList<>();
  public @Nullable Address listenAddress;
  public @Nullable String proxyUri;
  public boolean lanDiscovery;
  public boolean localSharing = true;
  public long attachmentCacheBytes = AttachmentCache.DEFAULT_LIMIT_BYTES;
  public FeatureSet features = FeatureSet.ALL;
  public @Nullable FleetCredential fleet;
  public @Nullable DeviceKeyStore keyStore;
  public @Nullable Executor listenerExecutor;
  public @Nullable ThreadPools threadPools;

  public DeviceOptions(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }
}
