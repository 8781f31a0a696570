package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.replication.invitation.Invitation;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Encrypts redeemed invitations under the device's key, so that its key store protects them. */
final class InvitationCipher {
  private final Machine machine;

  InvitationCipher(Machine machine) {
    this.machine = machine;
  }

  ByteString encryptInvitation(String text) {
    return deriveKey()
        .encrypt(ByteString.copyFromUtf8(text), ByteString.EMPTY, machine.environment().random());
  }

  /** Omits the {@code ciphertexts} that were stored under another device key. */
  List<Invitation> decryptInvitations(List<ByteString> ciphertexts) {
    List<Invitation> invitations = new ArrayList<>();
    for (ByteString ciphertext : ciphertexts) {
      ByteString text = deriveKey().decrypt(ciphertext, ByteString.EMPTY);
      if (text != null) {
        invitations.add(AccountInvitations.parseStored(text.toStringUtf8()));
      }
    }
    return invitations;
  }

  private SymmetricKey deriveKey() {
    return new SymmetricKey(
        Hashes.computeHash("dundb/stored-invitation", machine.identity().getSeed()));
  }
}
