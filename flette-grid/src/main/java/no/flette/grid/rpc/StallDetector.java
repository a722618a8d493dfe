package no.flette.grid.rpc;

import java.time.Duration;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Sends heartbeats and reports a peer from which no bytes arrive. Any byte is progress, so a slow
 * link is not a stall. Silence is counted in timer ticks, so a pause of this process is not one
 * either.
 */
final class StallDetector {
  static final Duration BUSY_INTERVAL = Duration.ofSeconds(2);
  static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);
  static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Applies while reading is suspended, when the peer's heartbeats cannot arrive. */
  static final Duration SUSPENDED_TIMEOUT = Duration.ofMinutes(10);

  /** One bit for each busy tick of a response timeout. */
  private static final int TICK_MASK = (1 << RESPONSE_TIMEOUT.dividedBy(BUSY_INTERVAL)) - 1;

  /** Keeps a timer that fires just before its wall-clock time from firing twice. */
  private static final Duration MIN_IDLE_DELAY = Duration.ofMillis(100);

  /** The monitored channel. */
  interface Target {
    /** Returns a value that changes whenever the peer shows progress. */
    long getProgress();

    Duration getTimeout();

    /** Returns whether a request is in progress in either direction. */
    boolean isBusy();

    void sendHeartbeat();

    void reportStall(Duration silence);
  }

  private final Environment environment;
  private final Target target;
  private Scheduler.@Nullable Timer timer;
  private Duration interval = IDLE_INTERVAL;
  private Duration silence = Duration.ZERO;
  private long progress;

  /** Has a set bit for each recent tick without progress; the latest is bit 0. */
  private int silentTickBits;

  StallDetector(Environment environment, Target target) {
    this.environment = environment;
    this.target = target;
  }

  void startTimer() {
    scheduleTick(IDLE_INTERVAL);
  }

  /** Switches to the short interval. Silence while idle does not count against a request. */
  void markBusy() {
    if (timer != null && interval.equals(IDLE_INTERVAL)) {
      timer.cancel();
      silence = Duration.ZERO;
      silentTickBits = 0;
      scheduleTick(BUSY_INTERVAL);
    }
  }

  /**
   * Returns whether at most one tick of the last response timeout had progress. A peer that has
   * received a request sends a heartbeat per tick, and an idle one per timeout.
   */
  boolean hasOnlyIdleHeartbeats() {
    return Integer.bitCount(~silentTickBits & TICK_MASK) <= 1;
  }

  void stopTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void scheduleTick(Duration tickInterval) {
    interval = tickInterval;
    Duration delay = interval.equals(IDLE_INTERVAL) ? computeIdleDelay() : interval;
    timer = environment.scheduler().scheduleTask(delay, this::checkProgress);
  }

  /**
   * Aligns idle ticks with the wall clock, so that a node sends and receives all heartbeats in one
   * wake-up, which is most of their cost. A wrong clock only shifts the phase.
   */
  private Duration computeIdleDelay() {
    long earliestMillis = environment.clock().getWallMillis() + MIN_IDLE_DELAY.toMillis();
    return MIN_IDLE_DELAY.plusMillis(Math.floorMod(-earliestMillis, IDLE_INTERVAL.toMillis()));
  }

  private void checkProgress() {
    long previous = progress;
    progress = target.getProgress();
    silentTickBits = (silentTickBits << 1) | (progress == previous ? 1 : 0);
    silence = progress == previous ? silence.plus(interval) : Duration.ZERO;
    if (silence.compareTo(target.getTimeout()) >= 0) {
      target.reportStall(silence);
      return;
    }
    // A request that has just ended was traffic in both directions, and replaces a heartbeat.
    boolean needsHeartbeat = target.isBusy() || interval.equals(IDLE_INTERVAL);
    scheduleTick(target.isBusy() ? BUSY_INTERVAL : IDLE_INTERVAL);
    if (needsHeartbeat) {
      target.sendHeartbeat();
    }
  }
}
