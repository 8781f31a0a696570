package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The host lists that a host keeps in its data directory, so that a restart cannot undo one. */
record HostListFiles(Path directory, MachineId self) {
  private static final String NEWEST_FILE = "fleet.json";
  private static final String LAST_LISTED_FILE = "fleet-last-listed.json";

  /** Returns {@code configured}, or the stored list if that is newer. */
  HostList readNewestList(HostList configured) {
    Path file = directory.resolve(NEWEST_FILE);
    if (!Files.exists(file)) {
      return configured;
    }
    HostList stored = FleetFiles.readHostList(file);
    if (!stored.getOperator().equals(configured.getOperator())) {
      throw new InvalidRequestException(
          "Data directory "
              + directory
              + " belongs to the fleet of operator "
              + stored.getOperator()
              + ", expected "
              + configured.getOperator());
    }
    return stored.getVersion() > configured.getVersion() ? stored : configured;
  }

  /**
   * Returns {@code requested}, or else this host's latest listed address. A drained host keeps
   * running to redirect devices, and with an empty directory it finds its key in no list.
   */
  Address selectListenAddress(HostList configured, @Nullable Address requested) {
    HostList newest = readNewestList(configured);
    boolean mayBeDrained = newest.getVersion() > 1;
    if (requested != null && mayBeDrained) {
      return requested;
    }
    FleetHost entry = newest.findHost(self);
    HostList lastListed = entry == null ? readLastListed() : null;
    if (lastListed != null) {
      entry = lastListed.findHost(self);
    }
    if (entry == null) {
      throw new InvalidRequestException(
          "Host key "
              + self
              + " is not in version "
              + newest.getVersion()
              + " of the host list"
              + (mayBeDrained ? "; for a drained host, pass --listen" : ""));
    }
    return requested != null ? requested : entry.endpoint().addresses().get(0);
  }

  /** Returns the newest stored list that names this host, or null. */
  @Nullable HostList readLastListed() {
    Path file = directory.resolve(LAST_LISTED_FILE);
    return Files.exists(file) ? FleetFiles.readHostList(file) : null;
  }

  void saveList(HostList list) {
    try {
      if (list.findHost(self) != null) {
        FleetFiles.writeHostList(directory.resolve(LAST_LISTED_FILE), list);
      }
      FleetFiles.writeHostList(directory.resolve(NEWEST_FILE), list);
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot store the host list in " + directory + ": " + e, e);
    }
  }
}
