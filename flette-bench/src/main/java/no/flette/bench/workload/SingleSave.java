package no.flette.bench.workload;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import no.flette.testkit.process.TestFiles;

/** One file that {@code writer} saves while nothing else changes it. */
public record SingleSave(
    Trial trial, int writer, List<Integer> readers, String folder, String path) {
  private static final int EDIT_BYTES = 4096;

  public Path getFile() {
    return trial.getSystem().getRoot(writer, folder).resolve(path);
  }

  public byte[] drawEditBytes() {
    return TestFiles.generateBytes(EDIT_BYTES, trial.getRandom().nextLong());
  }

  /** Overwrites 4 KiB of {@code file} in place, at a random offset. */
  public void overwriteBytes(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(
          ByteBuffer.wrap(drawEditBytes()),
          trial.getRandom().nextLong(channel.size() - EDIT_BYTES));
    }
  }

  /** Returns the seconds from now until all readers have the file. Then compares their bytes. */
  public double timeArrival() throws IOException {
    long startNanos = System.nanoTime();
    FileStamp stamp = FileStamp.readStamp(trial.getSystem().getRoot(writer, folder), path);
    trial.waitForFiles(readers, folder, List.of(stamp));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (!trial.expectFile(writer, folder, path).equals(stamp)) {
      throw new IOException(getFile() + " changed after the save");
    }
    for (int reader : readers) {
      Path copy = trial.getSystem().getRoot(reader, folder).resolve(path);
      if (Files.mismatch(getFile(), copy) >= 0) {
        throw new IOException(copy + " differs from " + getFile());
      }
    }
    return seconds;
  }
}
