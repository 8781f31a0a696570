package app.dunhollow.db.rig.handshake;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.noise.PacketCipher;
import com.google.protobuf.ByteString;
import com.southernstorm.noise.protocol.CipherState;
import com.southernstorm.noise.protocol.CipherStatePair;
import com.southernstorm.noise.protocol.DHState;
import com.southernstorm.noise.protocol.HandshakeState;
import com.southernstorm.noise.protocol.Noise;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Random;

/** One way to run the transport's cryptography, for {@link HandshakeBenchCommand}. */
interface NoiseVariant {
  /** Answers a prepared first message, and returns its decrypted payload. */
  ByteString acceptHandshake() throws Exception;

  /** Encrypts {@code frame} at one end of a connection, and decrypts it at the other. */
  ByteString transferFrame(ByteString frame) throws Exception;

  /** What the transport uses: noise-java with BouncyCastle's X25519 and the platform's AES-GCM. */
  final class Production implements NoiseVariant {
    private final Handshaker responder;
    private final ByteString request;
    private final PacketCipher sender;
    private final PacketCipher receiver;
    private final ByteString earlyData;
    private long packetNumber;

    Production(ByteString payload) throws IOException {
      Random random = new SecureRandom();
      Identity identity = Identity.generate(random);
      responder = new NoiseHandshaker(identity, random);
      SymmetricKey earlyKey = new SymmetricKey(Bytes.generateRandom(random, SymmetricKey.LENGTH));
      earlyData = earlyKey.encrypt(payload, ByteString.EMPTY, random);
      Handshaker.Initiation initiation =
          new NoiseHandshaker(Identity.generate(random), random)
              .initiateHandshake(identity.getId(), earlyKey.getSecret());
      request = initiation.getMessage();
      Handshaker.Acceptance acceptance = responder.acceptHandshake(request);
      receiver = initiation.completeHandshake(acceptance.createResponse(0)).cipher();
      sender = acceptance.createCipher();
    }

    @Override
    public ByteString acceptHandshake() throws IOException {
      Handshaker.Acceptance acceptance = responder.acceptHandshake(request);
      acceptance.createResponse(0);
      acceptance.createCipher();
      return requireNonNull(acceptance.getEarlyKey().decrypt(earlyData, ByteString.EMPTY));
    }

    @Override
    public ByteString transferFrame(ByteString frame) throws IOException {
      byte[] packet = new byte[frame.size() + PacketCipher.TAG_BYTES];
      frame.copyTo(packet, 0);
      sender.encryptPacket(packetNumber, packet, 0);
      return Bytes.wrap(receiver.decryptPacket(packetNumber++, packet, 0));
    }
  }

  /** The rejected design: noise-java with its own primitives. */
  final class Unmodified implements NoiseVariant {
    private final String protocolName;
    private final DHState staticKey = Noise.createDH("25519");
    private final byte[] ciphertext = new byte[Noise.MAX_PACKET_LEN];
    private final byte[] plaintext = new byte[Noise.MAX_PACKET_LEN];
    private final byte[] request;
    private final CipherState sender;
    private final CipherState receiver;
    private int payloadLength;
    private int responseLength;

    Unmodified(String cipherName, ByteString payload) throws GeneralSecurityException {
      protocolName = "Noise_IK_25519_" + cipherName + "_SHA256";
      staticKey.generateKeyPair();
      HandshakeState initiator = new HandshakeState(protocolName, HandshakeState.INITIATOR);
      initiator.getLocalKeyPair().generateKeyPair();
      initiator.getRemotePublicKey().copyFrom(staticKey);
      initiator.start();
      request =
          Arrays.copyOf(
              ciphertext,
              initiator.writeMessage(ciphertext, 0, payload.toByteArray(), 0, payload.size()));
      sender = runResponder().getSender();
      initiator.readMessage(ciphertext, 0, responseLength, plaintext, 0);
      receiver = initiator.split().getReceiver();
    }

    @Override
    public ByteString acceptHandshake() throws GeneralSecurityException {
      runResponder();
      return ByteString.copyFrom(plaintext, 0, payloadLength);
    }

    @Override
    public ByteString transferFrame(ByteString frame) throws GeneralSecurityException {
      int length = sender.encryptWithAd(null, frame.toByteArray(), 0, ciphertext, 0, frame.size());
      return ByteString.copyFrom(
          plaintext, 0, receiver.decryptWithAd(null, ciphertext, 0, plaintext, 0, length));
    }

    private CipherStatePair runResponder() throws GeneralSecurityException {
      HandshakeState responder = new HandshakeState(protocolName, HandshakeState.RESPONDER);
      responder.getLocalKeyPair().copyFrom(staticKey);
      responder.start();
      payloadLength = responder.readMessage(request, 0, request.length, plaintext, 0);
      responseLength = responder.writeMessage(ciphertext, 0, null, 0, 0);
      return responder.split();
    }
  }
}
