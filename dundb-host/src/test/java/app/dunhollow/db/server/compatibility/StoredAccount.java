package app.dunhollow.db.server.compatibility;

import static app.dunhollow.db.server.compatibility.StoredCluster.queryColumn;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntil;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * The part of an archive that needs feature level 2: an account whose group has named migrations,
 * an attachment, and a checkpoint that has erased a row with a natural key.
 */
final class StoredAccount {
  static final String DIRECTORY_NAME = "account";
  static final String KEY_FILE_NAME = "account-key.txt";

  private static final String CREATE_RECEIPTS =
      "CREATE TABLE receipts (shop TEXT PRIMARY KEY, euros INTEGER, scan TEXT ATTACHMENT)";
  private static final String CONVERT_TO_CENTS =
      "ALTER TABLE receipts ADD COLUMN cents INTEGER; UPDATE receipts SET cents = euros * 100";

  private StoredAccount() {}

  /** Leaves the device open, and the host stopped. */
  static void writeData(StoredCluster cluster, Path root) throws IOException, InterruptedException {
    cluster.createFleet();
    cluster.startHost("host");
    Device phone = cluster.openDevice("phone");
    Files.writeString(root.resolve(KEY_FILE_NAME), phone.getAccount().create());
    Group group = phone.createGroup("Receipts", List.of());
    waitUntilReplicated(group);
    group.requireFeatureLevel(2);
    group.migrate("receipts", CREATE_RECEIPTS);
    String scan = group.getAttachments().addAttachment(new ByteArrayInputStream(generateScan()));
    group.execute("INSERT INTO receipts VALUES ('Baker', 3, ?), ('Erased', 4, NULL)", scan);
    group.migrate("cents", CONVERT_TO_CENTS);
    group.execute("DELETE FROM receipts WHERE shop = 'Erased'");
    group.purge();
    waitUntil(() -> group.getStorage().erasedBefore() != null);
    group.execute("INSERT INTO receipts (shop, cents) VALUES ('Grocer', 550)");
    waitUntilReplicated(group);
    phone.getAccount().awaitSynced(Duration.ofMinutes(1));
    cluster.stopHost();
  }

  static void assertData(Group group) throws IOException {
    assertThat(group.getMigrationNames()).containsExactlyInAnyOrder("receipts", "cents");
    assertThat(queryColumn(group, "SELECT shop || ': ' || cents FROM receipts ORDER BY shop"))
        .containsExactly("Baker: 300", "Grocer: 550");
    String scan = (String) queryColumn(group, "SELECT max(scan) FROM receipts").get(0);
    try (InputStream input = group.getAttachments().openAttachment(scan)) {
      assertThat(input.readAllBytes()).isEqualTo(generateScan());
    }
  }

  private static byte[] generateScan() {
    byte[] scan = new byte[70_000];
    new Random(1).nextBytes(scan);
    return scan;
  }
}
