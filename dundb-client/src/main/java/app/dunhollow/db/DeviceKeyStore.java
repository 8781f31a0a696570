package app.dunhollow.db;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Durable storage of a device's secret key, for example in the platform's key store. */
public interface DeviceKeyStore {
  /** Returns the stored key, or null if none was ever stored. */
  byte @Nullable [] loadKey() throws IOException;

  /** Stores {@code key}, and returns only after it would survive a power failure. */
  void storeKey(byte[] key) throws IOException;
}
