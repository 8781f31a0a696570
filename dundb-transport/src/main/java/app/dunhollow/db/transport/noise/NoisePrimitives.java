package app.dunhollow.db.transport.noise;

import com.southernstorm.noise.protocol.HandshakeState;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Creates handshakes of the noise-java library that use BouncyCastle's X25519 and the platform's
 * AES-GCM in place of the library's portable implementations. The wire format is the same.
 *
 * <p>The library defines both interfaces but has no setter for them, hence the reflection. See
 * journal/transport-noise-library.md for the gain and the alternatives.
 */
final class NoisePrimitives {
  static final String PROTOCOL_NAME = "Noise_IK_25519_AESGCM_SHA256";

  /** The library's form of the pattern that later revisions of Noise call NNpsk0. */
  static final String RESUMPTION_PROTOCOL_NAME = "NoisePSK_NN_25519_AESGCM_SHA256";

  private static final int HASH_BYTES = 32;

  private static final Field SYMMETRIC_STATE = findField(HandshakeState.class, "symmetric");
  private static final Field CIPHER = findField(SYMMETRIC_STATE.getType(), "cipher");
  private static final Field CHAINING_KEY = findField(SYMMETRIC_STATE.getType(), "ck");
  private static final Field HANDSHAKE_HASH = findField(SYMMETRIC_STATE.getType(), "h");
  private static final Field STATIC_KEY = findField(HandshakeState.class, "localKeyPair");
  private static final Field EPHEMERAL_KEY = findField(HandshakeState.class, "localEphemeral");

  private NoisePrimitives() {}

  /**
   * Creates a handshake for {@code role} that owns {@code ephemeralKey}, and a copy of {@code
   * staticKey}. Without that key, it is a resumption.
   */
  static HandshakeState createHandshake(
      int role, @Nullable X25519KeyPair staticKey, X25519KeyPair ephemeralKey) {
    String name = staticKey == null ? RESUMPTION_PROTOCOL_NAME : PROTOCOL_NAME;
    try {
      // The constructor creates a cipher, and its AES-GCM would take a tenth of a resumption's
      // time.
      HandshakeState handshake = new HandshakeState(name.replace("AESGCM", "ChaChaPoly"), role);
      Object state = SYMMETRIC_STATE.get(handshake);
      CIPHER.set(state, new AesGcmCipher());
      // InitializeSymmetric of the Noise specification, for a name that fits a hash.
      byte[] paddedName = Arrays.copyOf(name.getBytes(StandardCharsets.US_ASCII), HASH_BYTES);
      HANDSHAKE_HASH.set(state, paddedName);
      CHAINING_KEY.set(state, paddedName.clone());
      if (staticKey != null) {
        STATIC_KEY.set(handshake, staticKey.createCopy());
      }
      EPHEMERAL_KEY.set(handshake, ephemeralKey);
      return handshake;
    } catch (NoSuchAlgorithmException | IllegalAccessException e) {
      throw new IllegalStateException("Cannot create a handshake for " + name, e);
    }
  }

  private static Field findField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(
          "Unsupported noise-java version: " + type.getName() + " lacks the field " + name, e);
    }
  }
}
