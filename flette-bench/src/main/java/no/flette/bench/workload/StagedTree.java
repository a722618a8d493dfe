package no.flette.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.testkit.process.TreeSnapshot;

/**
 * A file or directory {@code name} in {@code directory}, outside every synced folder.
 *
 * @param snapshot its paths, like those of {@code files}, start with {@code name}
 */
public record StagedTree(
    Path directory, String name, TreeSnapshot snapshot, List<FileStamp> files) {
  static StagedTree readTree(Path directory, String name) throws IOException {
    TreeSnapshot snapshot = TreeSnapshot.readTree(directory);
    List<FileStamp> files = new ArrayList<>();
    for (String path : snapshot.descriptionsByPath().keySet()) {
      if (Files.isRegularFile(directory.resolve(path))) {
        files.add(FileStamp.readStamp(directory, path));
      }
    }
    return new StagedTree(directory, name, snapshot, files);
  }

  public long getByteCount() {
    return files.stream().mapToLong(FileStamp::size).sum();
  }

  /** Makes the whole tree appear in {@code root} with one rename. */
  public void moveInto(Path root) throws IOException {
    Files.move(directory.resolve(name), root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Copies one entry after another, as {@code cp -a} does. Parents sort before their children. */
  public void copyInto(Path root) throws IOException {
    for (Map.Entry<String, String> entry : snapshot.descriptionsByPath().entrySet()) {
      Files.copy(
          directory.resolve(entry.getKey()),
          root.resolve(entry.getKey()),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
  }
}
