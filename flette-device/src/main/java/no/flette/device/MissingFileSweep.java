package no.flette.device;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.index.Entry;
import no.flette.device.install.Installer;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Installs the files whose names are absent from the working copy while an adoption still hashes
 * the others (P5). They replace nothing, so they need no match. Runs after the replay of the log.
 */
final class MissingFileSweep {
  private static final int MAX_BATCH_DIRECTORY_COUNT = 256;
  private static final int PAGE_SIZE = 256;
  private static final Duration CAPACITY_POLL_INTERVAL = Duration.ofMillis(100);

  /** The names in {@code directory}, as stored on disk and in NFC. */
  private record Listing(String directory, Set<String> diskNames, Set<String> normalizedNames) {}

  private final FolderContext context;
  private final Scheduler scheduler;
  private final Installer installer;
  private final Runnable onDone;
  private final Deque<String> directories = new ArrayDeque<>(List.of(""));
  private final Deque<Listing> listings = new ArrayDeque<>();

  /** The last compared child of the first listing. */
  private String cursor = "";

  /** {@code onDone} runs when every missing file has an install task, or the adoption has ended. */
  MissingFileSweep(FolderContext context, Installer installer, Runnable onDone) {
    this.context = context;
    this.scheduler = context.getScheduler();
    this.installer = installer;
    this.onDone = onDone;
  }

  void start() {
    runNextStep();
  }

  private void runNextStep() {
    if (!context.index().getMetadata().isAdopting()
        || (listings.isEmpty() && directories.isEmpty())) {
      onDone.run();
    } else if (!installer.hasSpareExpeditedCapacity()) {
      scheduler.scheduleTask(CAPACITY_POLL_INTERVAL, this::runNextStep);
    } else if (listings.isEmpty()) {
      listDirectories();
    } else {
      for (int count = 0; count < PAGE_SIZE && !listings.isEmpty(); ) {
        count += comparePage(listings.element());
      }
      scheduler.executeDeferred(this::runNextStep);
    }
  }

  private void listDirectories() {
    List<String> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH_DIRECTORY_COUNT && !directories.isEmpty()) {
      batch.add(directories.remove());
    }
    scheduler.observeFuture(
        scheduler.offloadWork(
            Lane.BULK, () -> batch.stream().flatMap(path -> readListing(path).stream()).toList()),
        results -> {
          listings.addAll(results);
          runNextStep();
        });
  }

  /** Returns nothing for an unreadable directory, whose files wait for the adoption. Blocking. */
  private Optional<Listing> readListing(String directory) {
    try {
      Set<String> names = Set.copyOf(context.getFileSystem().listNames(directory));
      return Optional.of(
          new Listing(
              directory, names, names.stream().map(PathKeys::normalizePath).collect(toSet())));
    } catch (NoSuchFileException _) {
      return Optional.of(new Listing(directory, Set.of(), Set.of()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the number of compared entries. */
  private int comparePage(Listing listing) {
    List<Entry> children = context.index().listChildren(listing.directory(), cursor, PAGE_SIZE);
    context.index().cacheEntries(children);
    children.forEach(child -> compareEntry(child, listing));
    if (children.size() < PAGE_SIZE) {
      listings.remove();
      cursor = "";
    } else {
      cursor = children.getLast().path();
    }
    return children.size();
  }

  private void compareEntry(Entry entry, Listing listing) {
    String name = PathKeys.getName(entry.path());
    boolean isMissing = !listing.normalizedNames().contains(name);
    // The versions of a conflict can be on disk under other names.
    if (isMissing && entry.local() == null && !entry.isConflict()) {
      installer.expediteInstall(entry.path(), Lane.BULK);
    }
    // A name that is not in NFC has no known disk path until the scan has indexed it.
    if (entry.childCount() > 0 && (isMissing || listing.diskNames().contains(name))) {
      directories.add(entry.path());
    }
  }
}
