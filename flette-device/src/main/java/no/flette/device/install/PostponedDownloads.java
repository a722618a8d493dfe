package no.flette.device.install;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import no.flette.core.Dot;
import no.flette.device.transfer.FileStager;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * The staged content of failed installs that have no task until the next sweep, so that their retry
 * downloads nothing. Confined to the event loop.
 */
public final class PostponedDownloads {
  /** An entry takes about 500 bytes. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** Sweeps are 15 s apart, so a version that none has requested for this long is obsolete. */
  private static final Duration MAX_AGE = Duration.ofMinutes(5);

  private record Download(Dot dot, FileStager.Staged staged, long startNanos) {}

  private final FolderContext context;
  private final SequencedMap<String, Download> downloadsByPath = new LinkedHashMap<>();
  private boolean isExpiryScheduled;

  public PostponedDownloads(FolderContext context) {
    this.context = context;
  }

  /** Takes ownership of {@code staged}, which has the version with {@code dot} for {@code path}. */
  public void addDownload(String path, Dot dot, FileStager.Staged staged) {
    Download download = new Download(dot, staged, context.getMonotonicNanos());
    discardDownload(downloadsByPath.remove(path));
    if (downloadsByPath.size() < MAX_ENTRY_COUNT) {
      downloadsByPath.put(path, download);
      scheduleExpiry();
    } else {
      discardDownload(download);
    }
  }

  /** Returns the staged version with {@code dot}, which the caller then owns, or null. */
  public FileStager.@Nullable Staged takeDownload(String path, Dot dot) {
    Download download = downloadsByPath.remove(path);
    if (download != null && download.dot().equals(dot)) {
      return download.staged();
    }
    discardDownload(download);
    return null;
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !downloadsByPath.isEmpty()) {
      isExpiryScheduled = true;
      context.getScheduler().scheduleTask(MAX_AGE, this::discardExpiredDownloads);
    }
  }

  private void discardExpiredDownloads() {
    List<String> paths = new ArrayList<>();
    while (!downloadsByPath.isEmpty()
        && context.hasElapsed(downloadsByPath.firstEntry().getValue().startNanos(), MAX_AGE)) {
      paths.add(downloadsByPath.pollFirstEntry().getValue().staged().privatePath());
    }
    context.discardAfterSync(paths);
    isExpiryScheduled = false;
    scheduleExpiry();
  }

  private void discardDownload(@Nullable Download download) {
    if (download != null) {
      context.discardAfterSync(List.of(download.staged().privatePath()));
    }
  }
}
