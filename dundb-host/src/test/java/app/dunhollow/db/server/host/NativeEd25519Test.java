package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * A host must accept exactly the signatures that devices accept, or it would store what they
 * refuse.
 */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class NativeEd25519Test {
  private static final BigInteger FIELD_PRIME =
      BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final ByteString NEUTRAL_POINT = encodeNumber(BigInteger.ONE);

  private final NativeEd25519 verifier = requireNonNull(NativeEd25519.tryLoad());
  private final Random random = new Random(1);
  private final Identity key = Identity.generate(random);

  @Test
  void validAndChangedSignaturesGetThePortableResult() {
    for (int index = 0; index < Identity.SIGNATURE_LENGTH; index++) {
      ByteString hash = Bytes.generateRandom(random, Hashes.LENGTH);
      ByteString signature = key.signHash(hash);
      byte[] changed = signature.toByteArray();
      changed[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      ByteString unreduced =
          signature
              .substring(0, 32)
              .concat(encodeNumber(decodeNumber(signature.substring(32)).add(GROUP_ORDER)));

      assertThat(verifier.acceptSignature(key.getId(), hash, signature)).isTrue();
      assertThat(verifyBothWays(key.getId(), hash, signature)).isTrue();
      assertThat(verifyBothWays(key.getId(), hash, Bytes.wrap(changed))).isFalse();
      assertThat(verifyBothWays(key.getId(), hash, unreduced)).isFalse();
    }
  }

  /** These are all eight points of small order, in all of their encodings. */
  @Test
  void keyOfSmallOrderIsRefused() {
    ByteString signature = NEUTRAL_POINT.concat(encodeNumber(BigInteger.ZERO));
    BigInteger orderEightY =
        new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);
    for (BigInteger y :
        List.of(
            BigInteger.ZERO,
            BigInteger.ONE,
            orderEightY,
            FIELD_PRIME.subtract(orderEightY),
            FIELD_PRIME.subtract(BigInteger.ONE),
            FIELD_PRIME,
            FIELD_PRIME.add(BigInteger.ONE))) {
      boolean acceptedByLibrary = false;
      for (int index = 0; index < 128; index++) {
        MachineId signer = new MachineId(encodeNumber(index % 2 == 0 ? y : y.setBit(255)));
        ByteString hash = Bytes.generateRandom(random, Hashes.LENGTH);
        acceptedByLibrary |= verifier.acceptSignature(signer, hash, signature);

        assertThat(verifyBothWays(signer, hash, signature)).isFalse();
      }
      assertThat(acceptedByLibrary || y.compareTo(FIELD_PRIME) >= 0).isTrue();
    }
  }

  /** The library omits the cofactor, and so refuses about half of these signatures by itself. */
  @Test
  void keyOfMixedOrderGetsThePortableResult() throws GeneralSecurityException {
    BigInteger scalar =
        decodeNumber(hashParts(key.getSeed()).substring(0, 32))
            .clearBit(0)
            .clearBit(1)
            .clearBit(2)
            .clearBit(255)
            .setBit(254);
    // Adding the point of order 2 negates both coordinates.
    BigInteger point = decodeNumber(key.getId().bytes());
    BigInteger negatedY = FIELD_PRIME.subtract(point.clearBit(255));
    MachineId mixedKey =
        new MachineId(encodeNumber(point.testBit(255) ? negatedY : negatedY.setBit(255)));
    for (int index = 0; index < 16; index++) {
      ByteString hash = Bytes.generateRandom(random, Hashes.LENGTH);
      BigInteger challenge =
          decodeNumber(hashParts(NEUTRAL_POINT.concat(mixedKey.bytes()).concat(hash)));
      ByteString signature =
          NEUTRAL_POINT.concat(encodeNumber(challenge.multiply(scalar).mod(GROUP_ORDER)));

      assertThat(verifyBothWays(mixedKey, hash, signature)).isTrue();
    }
  }

  private boolean verifyBothWays(MachineId signer, ByteString hash, ByteString signature) {
    Identity.setFastVerifier(verifier);
    boolean nativeResult;
    try {
      nativeResult = Identity.verifySignature(signer, hash, signature);
    } finally {
      Identity.setFastVerifier(null);
    }
    assertThat(nativeResult).isEqualTo(Identity.verifySignature(signer, hash, signature));
    return nativeResult;
  }

  private static ByteString hashParts(ByteString input) throws GeneralSecurityException {
    return Bytes.wrap(MessageDigest.getInstance("SHA-512").digest(input.toByteArray()));
  }

  private static BigInteger decodeNumber(ByteString littleEndian) {
    BigInteger number = BigInteger.ZERO;
    for (int index = littleEndian.size() - 1; index >= 0; index--) {
      number =
          number.shiftLeft(Byte.SIZE).or(BigInteger.valueOf(littleEndian.byteAt(index) & 0xFF));
    }
    return number;
  }

  private static ByteString encodeNumber(BigInteger number) {
    byte[] bytes = new byte[32];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = number.shiftRight(index * Byte.SIZE).byteValue();
    }
    return Bytes.wrap(bytes);
  }
}
