package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks the test vector in the documentation, in both directions. */
class MembershipFormatTest {
  private static final Path DOCUMENT = Path.of("../docs/format-membership.md");

  @Test
  void documentedVectorMatchesTheImplementation() throws IOException {
    Random random = new Random(1);
    Identity founder = new Identity(ByteString.fromHex("01".repeat(32)));
    Identity joiner = new Identity(ByteString.fromHex("02".repeat(32)));
    List<Address> addresses = List.of(Address.parse("founder.example:7400"));
    Founding founding = Founding.create(founder, addresses, null, random);
    Membership membership = new Membership(founding);
    ContentKey key = new KeyRing(membership, founder, List.of()).getHeadKeys().get(0);
    VirtualScheduler clock = new VirtualScheduler();
    IssuedInvitation issued =
        IssuedInvitation.create(
            membership,
            founder.getId(),
            addresses,
            List.of(key),
            InvitationOptions.DEFAULT,
            new Environment(clock, random, clock));
    membership.addRecord(
        ByteString.fromHex("03".repeat(32)), founder.getId(), issued.controlRecord());
    ByteString proof = issued.invitation().createJoinProof(joiner.getId());
    AdmissionDecision decision =
        membership.decideAdmission(founder.getId(), joiner.getId(), proof, List.of(), 0);

    assertThat(founding.toByteString()).isEqualTo(readBytes("founding_record"));
    assertThat(founding.getGroupId().bytes()).isEqualTo(readBytes("group_id"));
    assertThat(issued.controlRecord()).isEqualTo(readBytes("invitation_record"));
    assertThat(proof).isEqualTo(readBytes("join_proof"));
    assertThat(decision).isEqualTo(new AdmissionDecision.Admit(readBytes("admission_record")));
    // zlib implementations compress differently, so the text is decoded instead of compared.
    Invitation invitation = Invitation.parse(readText("invitation"));
    assertThat(invitation).isEqualTo(issued.invitation());
    assertThat(
            new KeyRing(membership, joiner, List.of(invitation))
                .findKey(readBytes("key_id"))
                .getSecret())
        .isEqualTo(readBytes("content_key"));
  }

  private static ByteString readBytes(String name) throws IOException {
    return ByteString.fromHex(readText(name));
  }

  private static String readText(String name) throws IOException {
    Matcher matcher =
        Pattern.compile("(?m)^" + name + ":((?:\\R  \\S+)+)").matcher(Files.readString(DOCUMENT));
    assertThat(matcher.find()).as("%s has the value %s", DOCUMENT, name).isTrue();
    return matcher.group(1).replaceAll("\\s", "");
  }
}
