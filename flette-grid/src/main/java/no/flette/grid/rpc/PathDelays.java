package no.flette.grid.rpc;

/** The delays of one connection, as its responses show them. */
final class PathDelays {
  private long minRoundTripNanos = Long.MAX_VALUE;

  /** The transit time of a response that meets no queue, including the offset of the two clocks. */
  private long baseTransitNanos;

  private long responseQueueNanos;

  long getMinRoundTripNanos() {
    return minRoundTripNanos;
  }

  long getResponseQueueNanos() {
    return responseQueueNanos;
  }

  /**
   * Adds one response. Its own queue is between none and all of the round trip's, so each exchange
   * on an idle link determines the base, and follows the drift of the clocks.
   *
   * @param transitNanos the local clock at its arrival minus the peer's clock at its departure
   */
  void addResponse(long roundTripNanos, long serviceNanos, long transitNanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    long totalQueueNanos = Math.max(0, roundTripNanos - serviceNanos - minRoundTripNanos);
    responseQueueNanos = Math.clamp(transitNanos - baseTransitNanos, 0, totalQueueNanos);
    baseTransitNanos = transitNanos - responseQueueNanos;
  }
}
