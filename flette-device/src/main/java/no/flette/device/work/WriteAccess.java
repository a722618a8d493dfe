package no.flette.device.work;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.store.KeyValueStore;

/**
 * Tells which local changes may date from a time without write access. A file that was removed then
 * was removed from this device only, so a later grant must not publish its delete (I10).
 */
public final class WriteAccess {
  private final Scheduler scheduler;
  private final KeyValueStore settings;

  /** Exists from the loss of access until the changes of that time are examined. */
  private final byte[] lapseKey;

  private boolean isGranted;
  private boolean canRead = true;
  private int lapseCount;
  private long firstGrantedGeneration;
  private Runnable onGrant = () -> {};
  private Runnable onLapseEnded = () -> {};

  public WriteAccess(Scheduler scheduler, KeyValueStore settings, String folderName) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.lapseKey = ("v1/write-lapse/" + folderName).getBytes(StandardCharsets.UTF_8);
    this.isGranted = settings.getValue(lapseKey) == null;
    this.firstGrantedGeneration = isGranted ? Generations.OLDEST : Generations.NONE;
  }

  public boolean isContinuousSince(long generation) {
    return generation >= firstGrantedGeneration;
  }

  /**
   * Returns false if a change of {@code generation} may date from read-only access, under which the
   * old name of a renamed file is downloaded again.
   */
  public boolean allowsRename(long generation) {
    return isContinuousSince(generation) || !wasReadOnly();
  }

  /** Runs {@code observer} when the changes of a time without access have been examined. */
  public void setLapseObserver(Runnable observer) {
    onLapseEnded = observer;
  }

  /** Returns false if the folder is retired, purged or no longer shared with this device. */
  public boolean canRead() {
    return canRead;
  }

  public void setReadable(boolean isReadable) {
    canRead = isReadable;
  }

  public boolean isGranted() {
    return isGranted;
  }

  /** Returns the time of the retirement that began the present lapse; 0 if there is none. */
  public long getRetirementMillis() {
    byte[] value = settings.getValue(lapseKey);
    return value == null || value.length != Long.BYTES ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Reports read-only access. Such a device downloads the files of its queued deletes again. */
  public void clearRetirement() {
    if (!wasReadOnly()) {
      settings.putValue(lapseKey, new byte[0]);
      commitSettings();
    }
  }

  /** {@code retirementMillis} is 0 unless the folder is retired. */
  public void setGranted(boolean canWrite, long retirementMillis) {
    boolean wasGranted = isGranted;
    isGranted = canWrite;
    if (canWrite && !wasGranted) {
      onGrant.run();
    } else if (!canWrite && wasGranted) {
      lapseCount++;
      firstGrantedGeneration = Generations.NONE;
      settings.putValue(
          lapseKey, ByteBuffer.allocate(Long.BYTES).putLong(retirementMillis).array());
      commitSettings();
    }
  }

  /**
   * Ends each lapse after a grant.
   *
   * @param flushEvents completes when every change made before its call has a generation
   */
  public void startTracking(
      Generations generations, Supplier<CompletableFuture<Void>> flushEvents) {
    onGrant =
        () -> {
          int lapse = lapseCount;
          scheduler.observeFuture(flushEvents.get(), _ -> endLapse(lapse, generations));
        };
    if (isGranted && firstGrantedGeneration == Generations.NONE) {
      onGrant.run();
    }
  }

  private void endLapse(int lapse, Generations generations) {
    if (lapse == lapseCount) {
      scheduler.observeFuture(
          generations.awaitWork(Generations.Kind.EXAMINATION),
          _ -> {
            if (lapse == lapseCount) {
              firstGrantedGeneration = Generations.OLDEST;
              settings.deleteKey(lapseKey);
              commitSettings();
              onLapseEnded.run();
            }
          });
      firstGrantedGeneration = generations.getCurrent();
    }
  }

  private boolean wasReadOnly() {
    byte[] value = settings.getValue(lapseKey);
    return value != null && value.length == 0;
  }

  private void commitSettings() {
    settings.commitWrites();
    scheduler.observeFuture(
        Workers.runAction(scheduler, Lane.BULK, settings::syncCommits), _ -> {});
  }
}
