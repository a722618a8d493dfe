package no.flette.bench.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Tracks which files have reached a set of roots. Each slice of the list has its own cursor, so a
 * poll is cheap and little is left to check after the last arrival, in any arrival order.
 */
public final class ArrivalCheck {
  private static final int SLICE_COUNT = 64;

  private record Slice(Path root, Deque<FileStamp> missingFiles) {}

  private final List<Slice> slices = new ArrayList<>();

  public ArrivalCheck(List<Path> roots, List<FileStamp> files) {
    int sliceLength = Math.ceilDiv(files.size(), SLICE_COUNT);
    for (Path root : roots) {
      for (int start = 0; start < files.size(); start += sliceLength) {
        List<FileStamp> slice = files.subList(start, Math.min(files.size(), start + sliceLength));
        slices.add(new Slice(root, new ArrayDeque<>(slice)));
      }
    }
  }

  public boolean isComplete() throws IOException {
    for (Slice slice : slices) {
      Deque<FileStamp> files = slice.missingFiles();
      while (!files.isEmpty() && files.getFirst().isPresent(slice.root())) {
        files.removeFirst();
      }
    }
    slices.removeIf(slice -> slice.missingFiles().isEmpty());
    return slices.isEmpty();
  }

  String describeMissingFile() {
    return slices.getFirst().missingFiles().getFirst() + " in " + slices.getFirst().root();
  }
}
