package app.dunhollow.db.replication.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.InvalidInvitationException;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.ControlGroup;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import com.google.protobuf.ByteString;
import java.util.List;

/** Invitation text, invitation content behind a correct checksum, and the founding record. */
final class InvitationTarget implements FuzzTarget {
  private static final String PREFIX = "dundb1_";

  @Override
  public List<List<ByteString>> createSeedInputs() {
    ControlGroup group = new ControlGroup(1);
    String text = group.recoveryInvitation.encode();
    ByteString bytes = Bytes.decodeText(text.substring(PREFIX.length()));
    return List.of(
        List.of(ByteString.copyFromUtf8(text)),
        List.of(bytes.substring(0, bytes.size() - 4)),
        List.of(group.founding.toByteString()));
  }

  @Override
  public void processMessages(List<ByteString> messages) {
    ByteString input = messages.get(0);
    ByteString checksum = Hashes.computeHash("dundb/invitation-checksum", input).substring(0, 4);
    parseInvitation(input.toStringUtf8());
    parseInvitation(PREFIX + Bytes.encodeText(input.concat(checksum)));
    try {
      new Membership(Founding.parseTrusted(input)).getDevices();
      Founding.parse(input);
    } catch (IllegalArgumentException e) {
      assertThat(e.getMessage()).isNotEmpty();
    }
  }

  private static void parseInvitation(String text) {
    try {
      assertThat(Invitation.parse(text).getDonors()).isNotEmpty();
    } catch (InvalidInvitationException e) {
      assertThat(e.getMessage()).hasSizeLessThan(100);
    }
  }
}
