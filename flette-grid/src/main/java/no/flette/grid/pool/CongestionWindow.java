package no.flette.grid.pool;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Limits the share bytes that a device has in transit to remote servers. Confined to the event
 * loop.
 *
 * <p>TCP fills the buffer in front of a slow link, and a save then waits in that buffer in each of
 * its round trips. Shares are therefore sent in slices, each followed by a ping. The window grows
 * or shrinks until a ping takes a target delay longer than on the idle link. See
 * journal/save-latency.md.
 */
public final class CongestionWindow {
  public static final int MIN_SLICE_BYTES = 32 << 10;

  private static final int SLICE_COUNT_PER_WINDOW = 4;
  private static final int MIN_WINDOW_BYTES = SLICE_COUNT_PER_WINDOW * MIN_SLICE_BYTES;
  private static final int MAX_WINDOW_BYTES = 16 << 20;
  private static final long MIN_TARGET_DELAY_NANOS = Duration.ofMillis(30).toNanos();

  /** On a local network, the delay of a ping shows processor load and not a queue on a link. */
  private static final long MIN_REMOTE_ROUND_TRIP_NANOS = Duration.ofMillis(10).toNanos();

  /** A slice leaves the window after this multiple of the target round-trip time. */
  private static final int TIMEOUT_FACTOR = 4;

  /** A server. */
  public interface Destination {
    /** Returns the shortest round-trip time of the current connection. */
    long getMinRoundTripNanos();

    /** Completes when the server has received all earlier requests of {@code lane}. */
    CompletableFuture<?> sendPing(Lane lane);
  }

  /** Sends one slice of an upload. */
  public interface SliceSender {
    CompletableFuture<?> sendSlice(int offset, int length);
  }

  private static final class Upload {
    final CompletableFuture<Void> result = new CompletableFuture<>();
    final SliceSender sender;
    final int byteCount;
    int sentBytes;
    int storedBytes;

    Upload(SliceSender sender, int byteCount) {
      this.sender = sender;
      this.byteCount = byteCount;
    }
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final SequencedMap<Destination, Deque<Upload>> interactiveUploads = new LinkedHashMap<>();
  private final SequencedMap<Destination, Deque<Upload>> bulkUploads = new LinkedHashMap<>();

  /** Has one element per slice that timed out. These servers get no slice until they answer. */
  private final List<Destination> stalledDestinations = new ArrayList<>();

  /**
   * Their minimum is the link's queue, which delays every ping. A busy server delays only its own.
   */
  private final Deque<Long> recentDelayNanos = new ArrayDeque<>();

  private int windowBytes = MIN_WINDOW_BYTES;
  private int inTransitBytes;
  private boolean isPacing;

  CongestionWindow(Environment environment) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
  }

  /** Returns whether uploads to {@code destination} must use {@link #sendInSlices}. */
  public static boolean isRemote(Destination destination) {
    return destination.getMinRoundTripNanos() >= MIN_REMOTE_ROUND_TRIP_NANOS;
  }

  /** Sends {@code byteCount} bytes. Completes when all slices have, or when the first one fails. */
  public CompletableFuture<Void> sendInSlices(
      Destination destination, Lane lane, int byteCount, SliceSender sender) {
    Upload upload = new Upload(sender, byteCount);
    getUploads(lane).computeIfAbsent(destination, _ -> new ArrayDeque<>()).add(upload);
    fillWindow();
    return upload.result;
  }

  private SequencedMap<Destination, Deque<Upload>> getUploads(Lane lane) {
    return lane == Lane.INTERACTIVE ? interactiveUploads : bulkUploads;
  }

  private void fillWindow() {
    if (isPacing || inTransitBytes >= windowBytes) {
      return;
    }
    boolean hasUpload = true;
    while (hasUpload && !isPacing) {
      hasUpload = advanceUpload(Lane.INTERACTIVE) || advanceUpload(Lane.BULK);
    }
    if (inTransitBytes == 0) {
      windowBytes = MIN_WINDOW_BYTES; // The next upload may run on another link.
    }
  }

  /**
   * Serves the servers round-robin, and likewise one server's interactive uploads. Its bulk uploads
   * stay in order, so that they do not all end at once. Returns false if none can be served.
   */
  private boolean advanceUpload(Lane lane) {
    SequencedMap<Destination, Deque<Upload>> uploads = getUploads(lane);
    Optional<Destination> next =
        uploads.keySet().stream().filter(key -> !stalledDestinations.contains(key)).findFirst();
    next.ifPresent(destination -> {
      Deque<Upload> queue = Objects.requireNonNull(uploads.remove(destination));
      Upload upload = queue.remove();
      if (!upload.result.isDone()) {
        sendSlice(destination, lane, upload);
        if (upload.sentBytes < upload.byteCount && lane == Lane.INTERACTIVE) {
          queue.addLast(upload);
        } else if (upload.sentBytes < upload.byteCount) {
          queue.addFirst(upload);
        }
      }
      if (!queue.isEmpty()) {
        uploads.putLast(destination, queue);
      }
    });
    return next.isPresent();
  }

  private void sendSlice(Destination destination, Lane lane, Upload upload) {
    int length =
        Math.min(
            upload.byteCount - upload.sentBytes,
            Integer.highestOneBit(windowBytes / SLICE_COUNT_PER_WINDOW));
    scheduler.observeFuture(
        upload.sender.sendSlice(upload.sentBytes, length),
        _ -> {
          upload.storedBytes += length;
          if (upload.storedBytes == upload.byteCount) {
            upload.result.complete(null);
          }
        },
        upload.result::completeExceptionally);
    upload.sentBytes += length;
    inTransitBytes += length;
    // Slices that start together would share a fair link, end together, and leave it idle.
    isPacing = true;
    scheduler.scheduleTask(
        Duration.ofNanos(destination.getMinRoundTripNanos() * length / windowBytes),
        () -> {
          isPacing = false;
          fillWindow();
        });
    Slice slice = new Slice(destination, length);
    scheduler.observeFuture(
        destination.sendPing(lane),
        _ -> {
          slice.adjustWindow();
          slice.leaveWindow();
        },
        _ -> slice.leaveWindow());
  }

  /** A slice whose ping is unanswered. */
  private final class Slice {
    private final Destination destination;
    private final int length;
    private final long startNanos = environment.clock().getMonotonicNanos();
    private final Scheduler.Timer timer;
    private boolean hasTimedOut;

    Slice(Destination destination, int length) {
      this.destination = destination;
      this.length = length;
      this.timer =
          scheduler.scheduleTask(
              Duration.ofNanos(TIMEOUT_FACTOR * computeTargetNanos()), this::handleTimeout);
    }

    /** In one round trip, the slices together correct half of the window's error. */
    void adjustWindow() {
      long minNanos = destination.getMinRoundTripNanos();
      recentDelayNanos.add(environment.clock().getMonotonicNanos() - startNanos - minNanos);
      if (recentDelayNanos.size() > SLICE_COUNT_PER_WINDOW) {
        recentDelayNanos.remove();
      }
      long roundTripNanos = Math.max(1, minNanos + Collections.min(recentDelayNanos));
      double growth = Math.min(1, (double) computeTargetNanos() / roundTripNanos - 1) / 2;
      if (growth < 0 || !bulkUploads.isEmpty() || !interactiveUploads.isEmpty()) {
        windowBytes =
            Math.clamp(windowBytes + (long) (growth * length), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
      }
    }

    void leaveWindow() {
      timer.cancel();
      if (hasTimedOut) {
        stalledDestinations.remove(destination);
      } else {
        inTransitBytes -= length;
      }
      fillWindow();
    }

    private void handleTimeout() {
      hasTimedOut = true;
      stalledDestinations.add(destination);
      inTransitBytes -= length;
      fillWindow();
    }

    private long computeTargetNanos() {
      long minNanos = destination.getMinRoundTripNanos();
      return minNanos + Math.max(MIN_TARGET_DELAY_NANOS, minNanos / 2);
    }
  }
}
