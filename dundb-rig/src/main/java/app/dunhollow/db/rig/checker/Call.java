package app.dunhollow.db.rig.checker;

import java.util.Locale;

/**
 * The envelope of one request to a device and of its response.
 *
 * @param statusCode the HTTP status, or {@link #NO_RESPONSE}, in which case the outcome is unknown
 * @param error the body of an error response, the reason for a missing response, or empty
 */
public record Call(
    String device, String group, long startMicros, long endMicros, int statusCode, String error) {
  public static final int NO_RESPONSE = 0;

  public boolean hasSucceeded() {
    return statusCode / 100 == 2;
  }

  /** Returns whether the device answered with an error, so that the request had no effect. */
  public boolean wasRefused() {
    return statusCode != NO_RESPONSE && !hasSucceeded();
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s in %s at %.3f s", device, group, startMicros / 1e6);
  }
}
