package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;

/** {@link Identity#verifySignature}, or a {@link SignatureBatch} that reports failures later. */
public interface SignatureVerifier {
  /**
   * Returns false if {@code signer} is known not to have made {@code signature} over {@code hash}.
   */
  boolean acceptSignature(MachineId signer, ByteString hash, ByteString signature);
}
