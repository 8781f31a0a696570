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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  /** The {@code bytes} of a donor list, and the offset at which its compressed form ends. */
  private record InflatedDonors(ByteBuffer bytes, int endOffset) {}

  private static final String PREFIX = "dundb";
  private static final String FORMAT_VERSION = "1";
  private static final int CHECKSUM_LENGTH = 4;
  private static final int DONORS_OFFSET = GroupId.LENGTH + Invitation.SECRET_LENGTH;
  private static final int MAX_TEXT_LENGTH = 65_536;
  private static final int MAX_BASE64_LENGTH = 8_192;
  private static final int MAX_DONOR_LIST_BYTES = 32 * 1024;

  /** Whitespace, e-mail quoting, and the invisible characters that messengers insert. */
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[\\s>\\p{Z}\\p{Cf}]");

  /** The lookahead lets a match start within the Base64 characters that follow an earlier one. */
  private static final Pattern CANDIDATE =
      Pattern.compile(
          "(?i:(dundb(?:account|link)?))([0-9]{1,4})_(?=([A-Za-z0-9_-]{0,"
              + (MAX_BASE64_LENGTH + 1)
              + "}))");

  private InvitationCodec() {}

  static String encode(
      GroupId groupId, ByteString secret, List<Endpoint> donors, int fallbackCount) {
    ByteString content = groupId.bytes().concat(secret).concat(encodeDonors(donors, fallbackCount));
    return PREFIX
        + FORMAT_VERSION
        + "_"
        + Bytes.encodeText(content.concat(computeChecksum(content)));
  }

  /** Returns the only invitation that {@code text} contains, once or more often. */
  static Invitation decode(String text) {
    return decode(text, PREFIX, "an invitation");
  }

  static String replacePrefix(String text, String prefix) {
    return prefix + text.substring(PREFIX.length());
  }

  /** Considers only the texts that start with {@code prefix}; errors name {@code description}. */
  static Invitation decode(String text, String prefix, String description) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new InvalidInvitationException(
          "The text has " + text.length() + " characters, limit " + MAX_TEXT_LENGTH);
    }
    Set<Invitation> invitations = new HashSet<>();
    InvalidInvitationException failure = null;
    Matcher matcher = CANDIDATE.matcher(IGNORED_CHARACTERS.matcher(text).replaceAll(""));
    while (matcher.find()) {
      if (!matcher.group(1).equalsIgnoreCase(prefix)) {
        continue;
      }
      if (matcher.group(3).length() > MAX_BASE64_LENGTH) {
        throw new InvalidInvitationException(
            "Invitation has too many characters, limit " + MAX_BASE64_LENGTH);
      }
      try {
        invitations.add(decodeCandidate(matcher.group(2), matcher.group(3)));
      } catch (InvalidInvitationException e) {
        failure = e;
      }
    }
    if (invitations.size() > 1) {
      throw new InvalidInvitationException(
          "The text has " + invitations.size() + " different invitations, expected 1");
    }
    if (invitations.isEmpty()) {
      throw failure != null
          ? failure
          : new InvalidInvitationException(
              "The text is not "
                  + description
                  + ", which starts with \""
                  + prefix
                  + FORMAT_VERSION
                  + "_\"");
    }
    return invitations.iterator().next();
  }

  private static Invitation decodeCandidate(String version, String base64) {
    if (!version.equals(FORMAT_VERSION)) {
      throw new InvalidInvitationException(
          "Invitation has format version "
              + version
              + ", expected "
              + FORMAT_VERSION
              + "; update the app");
    }
    try {
      ByteString content = decodeContent(base64);
      DonorList donors = DonorList.parseFrom(inflateDonors(content).bytes());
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

  /** Other words can follow the invitation in {@code base64}; its zlib stream marks the end. */
  private static ByteString decodeContent(String base64) throws DataFormatException {
    ByteString bytes = Bytes.decodeText(base64.substring(0, base64.length() / 4 * 4));
    ByteString content = bytes.substring(0, inflateDonors(bytes).endOffset());
    if (!base64.startsWith(Bytes.encodeText(content.concat(computeChecksum(content))))) {
      throw new DataFormatException("Checksum mismatch");
    }
    return content;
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
        || donors.size() - list.getFallbackCount() > HostList.HOSTS_PER_GROUP + 1
        || list.getFallbackCount() > IssuedInvitation.MAX_FALLBACK_COUNT) {
      throw new DataFormatException("Donor count out of range");
    }
    return donors;
  }

  private static InflatedDonors inflateDonors(ByteString content) throws DataFormatException {
    if (content.size() < DONORS_OFFSET) {
      throw new DataFormatException("Donor list is missing");
    }
    Inflater inflater = new Inflater();
    try {
      byte[] output = new byte[MAX_DONOR_LIST_BYTES];
      inflater.setInput(content.substring(DONORS_OFFSET).toByteArray());
      int length = inflater.inflate(output);
      if (!inflater.finished()) {
        throw new DataFormatException("Donor list is truncated or too large");
      }
      return new InflatedDonors(
          ByteBuffer.wrap(output, 0, length), content.size() - inflater.getRemaining());
    } finally {
      inflater.end();
    }
  }
}
