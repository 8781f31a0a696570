package app.dunhollow.db.rig.handshake;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.transport.noise.FrameCipher;
import app.dunhollow.db.transport.noise.Handshaker;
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
    private final FrameCipher sender;
    private final FrameCipher receiver;

    Production(ByteString payload) throws IOException {
      Random random = new SecureRandom();
      Identity identity = Identity.generate(random);
      responder = new Handshaker(identity, random);
      Handshaker.Initiation initiation =
          new Handshaker(Identity.generate(random), random)
              .initiateHandshake(identity.getId(), payload);
      request = initiation.getRequest().toByteString();
      Handshaker.Acceptance acceptance = responder.acceptHandshake(request);
      sender = acceptance.cipher();
      receiver = initiation.completeHandshake(acceptance.response().toByteString());
    }

    @Override
    public ByteString acceptHandshake() throws IOException {
      return responder.acceptHandshake(request).firstFrame();
    }

    @Override
    public ByteString transferFrame(ByteString frame) throws IOException {
      return receiver.decryptFrame(sender.encryptFrame(frame));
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
