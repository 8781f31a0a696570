package app.dunhollow.db.internal.files;

import app.dunhollow.db.DeviceKeyStore;
import app.dunhollow.db.core.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The default key store: one file that only its owner can read. */
public final class FileKeyStore implements DeviceKeyStore {
  private final Path file;

  public FileKeyStore(Path file) {
    this.file = file;
  }

  @Override
  public byte @Nullable [] loadKey() throws IOException {
    return Files.notExists(file) ? null : Files.readAllBytes(file);
  }

  @Override
  public void storeKey(byte[] key) throws IOException {
    PrivateFiles.writeAtomically(file, key);
  }
}
