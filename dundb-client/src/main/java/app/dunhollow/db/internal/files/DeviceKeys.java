package app.dunhollow.db.internal.files;

import app.dunhollow.db.DeviceKeyStore;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.Arguments;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Loads or creates the key pair that belongs to a data directory. */
public final class DeviceKeys {
  private DeviceKeys() {}

  /**
   * Returns the identity in {@code appKeyStore}, or in the directory's key file without one. The
   * directory records the public key, so that a lost or swapped key is an error instead of a new
   * device that holds the groups of another.
   */
  public static Identity loadIdentity(
      Path directory, @Nullable DeviceKeyStore appKeyStore, Random random) {
    DeviceKeyStore keyStore =
        appKeyStore != null ? appKeyStore : new FileKeyStore(directory.resolve("device.key"));
    Path idFile = directory.resolve("device-id");
    try {
      byte[] seed = keyStore.loadKey();
      Identity identity =
          seed == null
              ? Identity.generate(random)
              : Arguments.parseArgument("device key", () -> new Identity(Bytes.wrap(seed)));
      byte[] id = (identity.getId() + "\n").getBytes(StandardCharsets.UTF_8);
      if (Files.notExists(idFile)) {
        if (seed == null) {
          keyStore.storeKey(identity.getSeed().toByteArray());
        }
        PrivateFiles.writeAtomically(idFile, id);
      } else if (!Arrays.equals(Files.readAllBytes(idFile), id)) {
        throw new InvalidRequestException(
            "The key store does not hold the key of the device in " + directory);
      }
      return identity;
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot load the device key of " + directory + ": " + e, e);
    }
  }
}
