package no.flette.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import no.flette.bench.scale.Workload.Save;
import no.flette.bench.workload.FileStamp;

/**
 * Finds when saves are readable on one device. A save that a later one supersedes arrives with
 * that.
 */
final class ArrivalTracker {
  private final IntFunction<Path> getRoot;
  private final LongSupplier clock;
  private final Queue<Save> futureSaves;
  private final Map<Path, List<Save>> pendingByFile = new LinkedHashMap<>();
  private final Map<Path, FileStamp> lastStamps = new HashMap<>();
  private final Map<Integer, Long> arrivalMicros = new TreeMap<>();

  /** Tracks {@code saves}, which are in order. {@code getRoot} maps a folder to its directory. */
  ArrivalTracker(List<Save> saves, IntFunction<Path> getRoot, LongSupplier clock) {
    this.futureSaves = new ArrayDeque<>(saves);
    this.getRoot = getRoot;
    this.clock = clock;
  }

  boolean isComplete() {
    return futureSaves.isEmpty() && pendingByFile.isEmpty();
  }

  /** Returns the time before which polling can find nothing. */
  long getNextPollMicros() {
    return pendingByFile.isEmpty() && !futureSaves.isEmpty()
        ? futureSaves.element().timeMicros()
        : 0;
  }

  int getPendingFileCount() {
    return pendingByFile.size();
  }

  Map<Integer, Long> getArrivalMicros() {
    return arrivalMicros;
  }

  void pollFiles() throws IOException {
    while (!futureSaves.isEmpty() && futureSaves.element().timeMicros() <= clock.getAsLong()) {
      Save save = futureSaves.remove();
      Path file = getRoot.apply(save.folder()).resolve(save.file().path());
      pendingByFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(save);
      lastStamps.remove(file);
    }
    for (Iterator<Map.Entry<Path, List<Save>>> entries = pendingByFile.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Path, List<Save>> entry = entries.next();
      removeArrivedSaves(entry.getKey(), entry.getValue());
      if (entry.getValue().isEmpty()) {
        entries.remove();
      }
    }
  }

  private void removeArrivedSaves(Path file, List<Save> pending) throws IOException {
    FileStamp stamp = FileStamp.readStamp(file, "");
    if (stamp.equals(lastStamps.put(file, stamp))) {
      return;
    }
    byte[] bytes = Files.readAllBytes(file);
    long nowMicros = clock.getAsLong();
    for (int index = pending.size() - 1; index >= 0; index--) {
      GeneratedFile version = pending.get(index).file();
      if (version.size() == bytes.length && Arrays.equals(bytes, version.generateBytes())) {
        List<Save> arrived = pending.subList(0, index + 1);
        arrived.forEach(save -> arrivalMicros.put(save.index(), nowMicros));
        arrived.clear();
        return;
      }
    }
  }
}
