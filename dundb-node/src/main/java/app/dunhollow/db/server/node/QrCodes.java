package app.dunhollow.db.server.node;

import app.dunhollow.db.error.InvalidRequestException;
import com.google.zxing.BarcodeFormat;
import com.google.zxing.WriterException;
import com.google.zxing.qrcode.QRCodeWriter;
import java.util.List;

/** Encodes invitations as QR codes, for the inspector and the terminal. */
public final class QrCodes {
  private static final int MAX_TEXT_LENGTH = 2_000;

  private QrCodes() {}

  /** Returns one string per row, quiet zone included, with 1 for a dark module and 0 otherwise. */
  public static List<String> encodeRows(String text) {
    if (!text.matches("\\p{ASCII}{1," + MAX_TEXT_LENGTH + "}")) {
      throw new InvalidRequestException(
          "The text of a QR code is invalid, expected 1 to "
              + MAX_TEXT_LENGTH
              + " ASCII characters");
    }
    try {
      return new QRCodeWriter()
          .encode(text, BarcodeFormat.QR_CODE, 0, 0)
          .toString("1", "0")
          .lines()
          .toList();
    } catch (WriterException e) {
      throw new IllegalStateException(e);
    }
  }
}
