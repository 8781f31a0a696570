package app.dunhollow.db.transport.noise;

import com.southernstorm.noise.protocol.HandshakeState;
import java.lang.reflect.Field;
import java.security.NoSuchAlgorithmException;

/**
 * Creates handshakes of the noise-java library that use BouncyCastle's X25519 and the platform's
 * AES-GCM in place of the library's portable implementations. The wire format is the same.
 *
 * <p>The library defines both interfaces but has no setter for them, hence the reflection. See
 * journal/transport-noise-library.md for the gain and the alternatives.
 */
final class NoisePrimitives {
  static final String PROTOCOL_NAME = "Noise_IK_25519_AESGCM_SHA256";

  private static final Field SYMMETRIC_STATE = findField(HandshakeState.class, "symmetric");
  private static final Field CIPHER = findField(SYMMETRIC_STATE.getType(), "cipher");
  private static final Field STATIC_KEY = findField(HandshakeState.class, "localKeyPair");
  private static final Field EPHEMERAL_KEY = findField(HandshakeState.class, "localEphemeral");

  private NoisePrimitives() {}

  /**
   * Creates a handshake for {@code role} that owns {@code ephemeralKey}, and a copy of {@code
   * staticKey}.
   */
  static HandshakeState createHandshake(
      int role, X25519KeyPair staticKey, X25519KeyPair ephemeralKey) {
    try {
      HandshakeState handshake = new HandshakeState(PROTOCOL_NAME, role);
      CIPHER.set(SYMMETRIC_STATE.get(handshake), new AesGcmCipher());
      STATIC_KEY.set(handshake, staticKey.createCopy());
      EPHEMERAL_KEY.set(handshake, ephemeralKey);

      return handshake;
    } catch (NoSuchAlgorithmException | IllegalAccessException e) {
      throw new IllegalStateException("Cannot create a handshake for " + PROTOCOL_NAME, e);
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
