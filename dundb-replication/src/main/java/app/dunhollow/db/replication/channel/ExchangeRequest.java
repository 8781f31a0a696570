package app.dunhollow.db.replication.channel;

/**
 * The latest of a device's requests for fresh states; see {@link ExchangeTracker}.
 *
 * @param majorityNumber the latest request that a majority of the hosts must answer
 */
public record ExchangeRequest(long number, long majorityNumber) {
  public static final ExchangeRequest NONE = new ExchangeRequest(0, 0);

  public ExchangeRequest createNext(boolean needsMajority) {
    return new ExchangeRequest(number + 1, needsMajority ? number + 1 : majorityNumber);
  }
}
