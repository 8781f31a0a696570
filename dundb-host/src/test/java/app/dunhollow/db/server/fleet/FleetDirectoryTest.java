package app.dunhollow.db.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.HostStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FleetDirectoryTest {
  private static final List<Address> HOSTS =
      List.of(Address.parse("127.0.0.1:7401"), Address.parse("127.0.0.1:7402"));
  private static final List<Address> RELAYS = List.of(Address.parse("127.0.0.1:7400"));

  private final Random random = new Random(1);
  private FleetDirectory fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) throws IOException {
    fleet = new FleetDirectory(directory.resolve("fleet"));
    fleet.createFleet(HOSTS, RELAYS, 1000, random);
  }

  @Test
  void editsSignNewVersionsAndRememberFormerHosts() throws IOException {
    assertThatThrownBy(() -> new FleetEditor(fleet).drainHost("host-0"))
        .hasMessageContaining("would leave 1 hosts");
    assertThatThrownBy(() -> new FleetEditor(fleet).addHost(HOSTS.get(0), "", random))
        .hasMessageContaining("listed twice");
    new FleetEditor(fleet).addHost(Address.parse("127.0.0.1:7403"), "", random);
    new FleetEditor(fleet).addHost(Address.parse("127.0.0.1:7404"), "", random);
    new FleetEditor(fleet).drainHost("host-3");
    new FleetEditor(fleet).addHost(Address.parse("127.0.0.1:7405"), "", random);
    Path keyFile = new FleetEditor(fleet).replaceHost("host-0", HOSTS.get(0), random);

    HostList list = FleetFiles.readCredential(fleet.getCredentialFile()).getHostList();
    assertThat(list.getVersion()).isEqualTo(6);
    assertThat(list.getHosts())
        .extracting(FleetHost::stableId)
        .containsExactlyInAnyOrder("host-0", "host-1", "host-2", "host-4");
    assertThat(list.findHost(FleetFiles.readKey(keyFile).getId()).stableId()).isEqualTo("host-0");
    assertThat(fleet.listKnownHosts()).hasSize(6);
  }

  @Test
  void zonesNeedUpgradedHostsAndThenSurviveEveryEdit() throws IOException {
    Address address = Address.parse("127.0.0.1:7404");
    new FleetEditor(fleet).addHost(Address.parse("127.0.0.1:7403"), "", random);
    Map<String, String> zones = Map.of("host-0", "a", "host-1", "b", "host-2", "c");
    assertThatThrownBy(() -> new FleetEditor(fleet).addHost(address, "a", random))
        .hasMessageContaining("has no zones");
    assertThatThrownBy(
            () ->
                new FleetEditor(fleet)
                    .setZones(Map.of("host-0", "a"), createStatus(FeatureSet.ALL)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("host-1 has no zone");
    assertThatThrownBy(() -> new FleetEditor(fleet).setZones(zones, createStatus(FeatureSet.NONE)))
        .hasMessageContaining("upgrade them first");
    assertThatThrownBy(() -> new FleetEditor(fleet).setZones(zones, createStatus(null)))
        .hasMessageContaining("unreachable");

    new FleetEditor(fleet).setZones(zones, createStatus(FeatureSet.ALL));
    assertThatThrownBy(() -> new FleetEditor(fleet).addHost(address, "", random))
        .hasMessageContaining("needs --zone");
    assertThatThrownBy(() -> new FleetEditor(fleet).addHost(address, "a b", random))
        .hasMessageContaining("letters");
    assertThat(fleet.getHostKeyFile("host-3")).doesNotExist();
    new FleetEditor(fleet).addHost(address, "a", random);
    assertThatThrownBy(() -> new FleetEditor(fleet).drainHost("host-1"))
        .hasMessageContaining("in 2 zones");
    new FleetEditor(fleet).replaceHost("host-1", HOSTS.get(1), random);

    HostList list = FleetFiles.readHostList(fleet.getHostListFile());
    assertThat(list.getVersion()).isEqualTo(5);
    assertThat(list.getHosts())
        .map(host -> host.stableId() + "=" + host.zone())
        .containsExactlyInAnyOrder("host-0=a", "host-1=b", "host-2=c", "host-3=a");
    assertThat(FleetFiles.readCredential(fleet.getCredentialFile()).getHostList().toDocument())
        .isEqualTo(list.toDocument());
    assertThat(fleet.listKnownHosts()).hasSize(5);
    // A node of commit 42a1f311 refuses a file with other readable fields than these.
    assertThat(Files.readString(fleet.getCredentialFile()))
        .contains("\"version\" : 4")
        .doesNotContain("\"zone\"");
  }

  /** Every host announces {@code features}, or is unreachable if they are null. */
  private FleetStatus createStatus(FeatureSet features) {
    HostList list = FleetFiles.readHostList(fleet.getHostListFile());
    FleetResponse response =
        features == null
            ? null
            : FleetResponse.newBuilder()
                .setStatus(HostStatus.newBuilder().setFeatures(features.bits()))
                .build();
    return new FleetStatus(
        list,
        list.getHosts().stream().map(host -> new FleetStatus.Entry(host, true, response)).toList(),
        List.of());
  }

  @Test
  void restoredDirectoryAddsAHostUnderAnUnlistedId() throws IOException {
    addHosts(7403, 7404);
    new FleetEditor(fleet).drainHost("host-2");
    deleteArchivedLists();
    Files.delete(fleet.getHostKeyFile("host-2"));
    Files.delete(fleet.getHostKeyFile("host-3"));

    assertThat(addHosts(7405)).containsExactly(fleet.getHostKeyFile("host-4"));
  }

  @Test
  void restoredDirectoryDoesNotReuseTheKeyOfADrainedHost() throws IOException {
    addHosts(7403, 7404);
    new FleetEditor(fleet).drainHost("host-3");
    deleteArchivedLists();

    assertThat(addHosts(7405)).containsExactly(fleet.getHostKeyFile("host-4"));
  }

  @Test
  void restoredDirectoryKnowsTheHostsOfItsBackup() throws IOException {
    List<FleetHost> backupHosts = fleet.listKnownHosts();
    byte[] backupCredential = Files.readAllBytes(fleet.getCredentialFile());
    new FleetEditor(fleet).replaceHost("host-0", Address.parse("127.0.0.1:7403"), random);
    deleteArchivedLists();
    Files.write(fleet.getCredentialFile(), backupCredential);

    assertThat(fleet.listKnownHosts()).containsAll(backupHosts);
    addHosts(7404);
    assertThat(fleet.listKnownHosts()).containsAll(backupHosts);
  }

  private List<Path> addHosts(int... ports) throws IOException {
    List<Path> keyFiles = new ArrayList<>();
    for (int port : ports) {
      keyFiles.add(new FleetEditor(fleet).addHost(Address.parse("127.0.0.1:" + port), "", random));
    }
    return keyFiles;
  }

  private void deleteArchivedLists() throws IOException {
    long currentVersion = FleetFiles.readHostList(fleet.getHostListFile()).getVersion();
    for (long version = 1; version < currentVersion; version++) {
      Files.delete(fleet.getArchivedListFile(version));
    }
  }

  @Test
  void filesDescribeOneFleet() {
    HostList hostList = FleetFiles.readHostList(fleet.getHostListFile());
    MachineId secondHost = FleetFiles.readKey(fleet.path().resolve("host-1.key")).getId();

    assertThat(hostList.getOperator())
        .isEqualTo(FleetFiles.readKey(fleet.getOperatorKeyFile()).getId());
    assertThat(hostList.findHost(secondHost).endpoint().addresses()).containsExactly(HOSTS.get(1));
    assertThat(hostList.getRelays()).isEqualTo(RELAYS);
    assertThat(FleetFiles.readCredential(fleet.getCredentialFile()).getHostList().toByteString())
        .isEqualTo(hostList.toByteString());
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void onlyTheOwnerCanReadSecrets() throws IOException {
    for (Path file :
        List.of(
            fleet.getOperatorKeyFile(),
            fleet.getHostKeyFile("host-0"),
            fleet.getCredentialFile())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void existingFileIsNeverReplaced() throws IOException {
    Files.delete(fleet.getOperatorKeyFile());
    String hostKey = Files.readString(fleet.getHostKeyFile("host-0"));

    assertThatThrownBy(() -> fleet.createFleet(HOSTS, RELAYS, 1000, random))
        .hasMessageContaining("host-0.key exists");
    assertThat(fleet.getOperatorKeyFile()).doesNotExist();
    assertThat(fleet.getHostKeyFile("host-0")).hasContent(hostKey);
  }

  @Test
  void repeatedAddressIsRefused() {
    FleetDirectory other = new FleetDirectory(fleet.path().resolveSibling("other"));

    assertThatThrownBy(() -> other.createFleet(HOSTS, HOSTS, 1000, random))
        .hasMessageContaining("7401 is listed twice");
    assertThat(other.path()).doesNotExist();
  }

  @Test
  void editedAddressIsRefused() throws IOException {
    Path file = fleet.getHostListFile();
    Files.writeString(file, Files.readString(file).replace(":7401", ":7409"));

    assertThatThrownBy(() -> FleetFiles.readHostList(file))
        .hasMessageContaining("readable fields differ");
  }

  @Test
  void fileOfAnotherKindIsRefused() {
    assertThatThrownBy(() -> FleetFiles.readCredential(fleet.getHostListFile()))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("format is \"dundb-fleet 1\", expected \"dundb-client 1\"");
  }

  @Test
  void errorDoesNotQuoteAMalformedKey() throws IOException {
    Path file = Files.writeString(fleet.getOperatorKeyFile(), "{\"secret_key\": topSecret}");

    assertThatThrownBy(() -> FleetFiles.readKey(file))
        .hasMessage("Invalid file " + file + ": malformed JSON")
        .hasNoCause();
  }
}
