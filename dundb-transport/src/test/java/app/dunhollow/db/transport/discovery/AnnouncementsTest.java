package app.dunhollow.db.transport.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AnnouncementsTest {
  private static final Address ADDRESS = Address.parse("127.0.0.1:7400");

  private final Random random = new Random(1);
  private final MachineId member = Identity.generate(random).getId();
  private final MachineId other = Identity.generate(random).getId();
  private final Announcements announcements = new Announcements();

  @Test
  void matchesOnlyTheAnnouncingKeyUntilItIsWithdrawn() {
    String name = Announcements.generateName(member, random);
    announcements.addAnnouncement(name, ADDRESS);
    announcements.addAnnouncement("printer", ADDRESS);

    assertThat(findMatches(other)).isEmpty();
    assertThat(findMatches(other, member)).isEqualTo(Map.of(member, ADDRESS));
    announcements.removeAnnouncement(name);
    assertThat(findMatches(member)).isEmpty();
  }

  @Test
  void twoNamesOfOneMachineHaveNoPartInCommon() {
    String first = Announcements.generateName(member, random);
    String second = Announcements.generateName(member, random);

    for (int index = 0; index + 8 <= first.length(); index++) {
      assertThat(second).doesNotContain(first.substring(index, index + 8));
    }
  }

  @Test
  void forgetsTheOldestAnnouncementAboveTheLimit() {
    announcements.addAnnouncement(Announcements.generateName(member, random), ADDRESS);
    for (int index = 0; index < Announcements.MAX_ANNOUNCEMENT_COUNT; index++) {
      announcements.addAnnouncement(Announcements.generateName(other, random), ADDRESS);
    }

    assertThat(findMatches(member, other)).containsOnlyKeys(other);
  }

  private Map<MachineId, Address> findMatches(MachineId... peers) {
    Map<MachineId, Address> matches = new HashMap<>();
    announcements.reportMatches(Set.of(peers), matches::put);
    return matches;
  }
}
