package app.dunhollow.db.replication.invitation;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidInvitationException;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.wire.DonorList;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.DataFormatException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;

/**
 * The text of an invitation: {@code dundb1_} and, in Base64, the group id, the secret, the zlib
 * form of a {@link DonorList}, and a checksum. No error message or cause quotes any part of the
 * text.
 */
final class InvitationCodec {
  private static final String FORMAT_VERSION = "1";
  private static final int CHECKSUM_LENGTH = 4;
  private static final int DONORS_OFFSET = GroupId.LENGTH + Invitation.SECRET_LENGTH;
  private static final int MAX_TEXT_LENGTH = 8_192;
  private static final int MAX_DONOR_LIST_BYTES = 32 * 1024;

  /** Whitespace, and the invisible characters that editors and messengers insert. */
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[\\s\\p{Z}\\p{Cf}]");

  private static final Pattern STRUCTURE = Pattern.compile("(?i:dundb)([0-9]{1,4})_(.*)");

  private InvitationCodec() {}

  static String encode(
      GroupId groupId, ByteString secret, List<Endpoint> donors, int fallbackCount) {
    ByteString content = groupId.bytes().concat(secret).concat(encodeDonors(donors, fallbackCount));
    return "dundb"
        + FORMAT_VERSION
        + "_"
        + Bytes.encodeText(content.concat(computeChecksum(content)));
  }

  static Invitation decode(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new InvalidInvitationException(
          "Invitation has " + text.length() + " characters, limit " + MAX_TEXT_LENGTH);
    }
    Matcher matcher = STRUCTURE.matcher(IGNORED_CHARACTERS.matcher(text).replaceAll(""));
    if (!matcher.matches()) {
      throw new InvalidInvitationException(
          "The text is not an invitation, which starts with \"dundb" + FORMAT_VERSION + "_\"");
    }
    if (!matcher.group(1).equals(FORMAT_VERSION)) {
      throw new InvalidInvitationException(
          "Invitation has format version "
              + matcher.group(1)
              + ", expected "
              + FORMAT_VERSION
              + "; update the app");
    }
    try {
      ByteString content = decodeContent(matcher.group(2));
      DonorList donors = DonorList.parseFrom(inflate(content.substring(DONORS_OFFSET)));
      return new Invitation(
          new GroupId(content.substring(0, GroupId.LENGTH)),
          content.substring(GroupId.LENGTH, DONORS_OFFSET),
          decodeDonors(donors),
          donors.getFallbackCount());
    } catch (IllegalArgumentException | DataFormatException | InvalidProtocolBufferException e) {
      throw new InvalidInvitationException(
          "Invitation is incomplete or damaged; copy or scan it again");
    }
  }

  static ByteString computeChecksum(ByteString content) {
    return Hashes.computeHash("dundb/invitation-checksum", content).substring(0, CHECKSUM_LENGTH);
  }

  private static ByteString decodeContent(String base64) throws DataFormatException {
    ByteString bytes = Bytes.decodeText(base64);
    int contentLength = bytes.size() - CHECKSUM_LENGTH;
    // The decoder ignores the unused bits of the last character, so the encoding is compared too.
    if (contentLength < DONORS_OFFSET
        || !Bytes.encodeText(bytes).equals(base64)
        || !bytes.endsWith(computeChecksum(bytes.substring(0, contentLength)))) {
      throw new DataFormatException("Checksum mismatch");
    }
    return bytes.substring(0, contentLength);
  }

  private static ByteString encodeDonors(List<Endpoint> donors, int fallbackCount) {
    DonorList.Builder list = DonorList.newBuilder().setFallbackCount(fallbackCount);
    for (Endpoint endpoint : donors) {
      DonorList.Donor.Builder donor =
          DonorList.Donor.newBuilder().setMachineId(endpoint.id().bytes());
      endpoint.addresses().forEach(address -> donor.addAddresses(address.uri()));
      list.addDonors(donor);
    }
    ByteString.Output compressed = ByteString.newOutput();
    try (OutputStream output = new DeflaterOutputStream(compressed)) {
      list.build().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteString();
  }

  private static List<Endpoint> decodeDonors(DonorList list) throws DataFormatException {
    List<Endpoint> donors = new ArrayList<>();
    for (DonorList.Donor donor : list.getDonorsList()) {
      donors.add(
          new Endpoint(
              new MachineId(donor.getMachineId()),
              donor.getAddressesList().stream().map(Address::new).collect(toList())));
    }
    if (list.getFallbackCount() < 0
        || list.getFallbackCount() >= donors.size()
        || donors.size() > HostList.HOSTS_PER_GROUP + 1) {
      throw new DataFormatException("Donor count out of range");
    }
    return donors;
  }

  private static ByteBuffer inflate(ByteString compressed) throws DataFormatException {
    Inflater inflater = new Inflater();
    try {
      byte[] output = new byte[MAX_DONOR_LIST_BYTES];
      inflater.setInput(compressed.toByteArray());
      int length = inflater.inflate(output);
      if (!inflater.finished()) {
        throw new DataFormatException("Donor list is truncated or too large");
      }
      return ByteBuffer.wrap(output, 0, length);
    } finally {
      inflater.end();
    }
  }
}
