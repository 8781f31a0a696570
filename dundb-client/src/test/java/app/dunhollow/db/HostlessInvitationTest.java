package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Invitations whose inviter cannot serve the joiner, in a group without hosts. */
class HostlessInvitationTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void readerLinksADevice() {
    Group phone =
        devices.joinGroup(
            "phone",
            devices.foundGroup().createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));

    Group laptop =
        devices.joinGroup("laptop", phone.createInvitation(InvitationOptions.LINK_DEVICE));

    assertThat(laptop.getStatus().state()).isEqualTo(GroupState.READ_ONLY);
    assertThat(laptop.getStatus().memberId()).isEqualTo(phone.getStatus().memberId());
  }

  @Test
  void memberWithoutAnAddressLinksDevicesUpToTheUseLimit() {
    IssuedInvitation invitation = devices.foundGroup().createInvitation();
    try (Device device = Device.builder(devices.getDirectory("phone")).open()) {
      Group phone = device.joinGroup(invitation.text());
      String memberId = phone.awaitWritable(TIMEOUT).memberId();
      IssuedInvitation link = phone.createInvitation(InvitationOptions.LINK_DEVICE.withMaxUses(1));

      assertThat(devices.joinGroup("laptop", link).getStatus().memberId()).isEqualTo(memberId);
      assertThat(devices.joinGroup("tablet", link).getStatus().lastError().code())
          .isEqualTo("INVITATION_EXHAUSTED");
    }
  }

  @Test
  void anotherWriterAdmitsWhileTheInviterIsOffline() {
    Group founder = devices.foundGroup();
    devices.joinGroup("member", founder.createInvitation());
    IssuedInvitation invitation = founder.createInvitation();
    assertThat(founder.awaitReplicated(TIMEOUT).replicated()).isTrue();
    devices.getDevice("founder").close();

    assertThat(devices.joinGroup("joiner", invitation).getStatus().state())
        .isEqualTo(GroupState.WRITABLE);
  }
}
