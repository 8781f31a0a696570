package app.dunhollow.db.internal.files;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys of a data directory: its first one, and one more for each restore. Each later key is
 * derived from the first and a salt in the directory. So the key store protects it, and the device
 * from which the backup came cannot compute it.
 */
public final class KeyGenerations {
  private static final int SALT_LENGTH = 32;

  /** Format version, time of the latest restore, index of the listening key, and the salts. */
  private static final Pattern RECORD =
      Pattern.compile("1 (-?[0-9]{1,18}) ([0-9]{1,9}) ([0-9a-f ]+)\n");

  private final Path directory;
  private final Path file;
  private final Identity firstKey;
  private final List<String> salts = new ArrayList<>();
  private long restoredAtMillis;
  private int listeningIndex;
  private boolean hasUnsavedKey;

  /**
   * Loads the keys, and adds one if {@code latestRestoreMillis} is new. 0 stands for no restore.
   */
  public KeyGenerations(
      Path directory, Identity firstKey, long latestRestoreMillis, Random random) {
    this.directory = directory;
    file = directory.resolve("key-generations");
    this.firstKey = firstKey;
    if (Files.exists(file)) {
      readFile();
    }
    if (latestRestoreMillis != restoredAtMillis) {
      restoredAtMillis = latestRestoreMillis;
      salts.add(Bytes.encodeHex(Bytes.generateRandom(random, SALT_LENGTH)));
      try {
        writeFile();
      } catch (StorageException e) {
        // saveKeys repeats the write, and reports its failure.
        hasUnsavedKey = true;
      }
    }
  }

  /**
   * Call before a group uses the keys, because a restart loses a key that is not saved.
   *
   * @throws StorageException if the newest key still cannot be saved
   */
  public synchronized void saveKeys() {
    if (hasUnsavedKey) {
      writeFile();
      hasUnsavedKey = false;
    }
  }

  /** Saves and returns a new key, which no present copy of the directory can compute. */
  public synchronized Identity addKey(Random random) {
    salts.add(Bytes.encodeHex(Bytes.generateRandom(random, SALT_LENGTH)));
    try {
      writeFile();
    } catch (StorageException e) {
      salts.remove(salts.size() - 1);
      throw e;
    }
    return listKeys().get(salts.size());
  }

  /** Returns the keys, oldest first. */
  public synchronized List<Identity> listKeys() {
    List<Identity> keys = new ArrayList<>(List.of(firstKey));
    for (String salt : salts) {
      keys.add(
          new Identity(
              Hashes.computeHash(
                  "dundb/restored-key", firstKey.getSeed(), ByteString.copyFromUtf8(salt))));
    }
    return keys;
  }

  /** Returns the index of the key that answers at the configured port. */
  public int getListeningIndex() {
    return Math.min(listeningIndex, salts.size());
  }

  /** Returns the other keys if {@code key} has the configured port, which answers for all. */
  public List<Identity> listAliases(Identity key) {
    List<Identity> keys = listKeys();
    Identity listeningKey = keys.remove(getListeningIndex());
    return listeningKey.getId().equals(key.getId()) ? keys : List.of();
  }

  /** Assigns the configured port to the oldest of {@code usedKeys}, else to the newest key. */
  public synchronized void selectListeningKey(Set<MachineId> usedKeys) {
    List<Identity> keys = listKeys();
    int index = 0;
    while (index < salts.size() && !usedKeys.contains(keys.get(index).getId())) {
      index++;
    }
    // While a key is unsaved, no group is open, so usedKeys is incomplete.
    if (index != listeningIndex && !hasUnsavedKey) {
      int savedIndex = listeningIndex;
      listeningIndex = index;
      try {
        writeFile();
      } catch (StorageException e) {
        // The port answers for every key, and the next start or stop repeats the selection.
        listeningIndex = savedIndex;
      }
    }
  }

  private void readFile() {
    try {
      Matcher record =
          RECORD.matcher(new String(Files.readAllBytes(file), StandardCharsets.US_ASCII));
      if (!record.matches()) {
        throw new IOException("Unknown format");
      }
      restoredAtMillis = Long.parseLong(record.group(1));
      listeningIndex = Integer.parseInt(record.group(2));
      salts.addAll(List.of(record.group(3).split(" ", -1)));
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot read " + file + ": " + e, e);
    }
  }

  private void writeFile() {
    String record =
        "1 " + restoredAtMillis + " " + listeningIndex + " " + String.join(" ", salts) + "\n";
    try {
      PrivateFiles.writeAtomically(file, record.getBytes(StandardCharsets.US_ASCII));
    } catch (IOException e) {
      throw StorageException.forFileOperation("Cannot write " + file + ": " + e, e, directory);
    }
  }
}
