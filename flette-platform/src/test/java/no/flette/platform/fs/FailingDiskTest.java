package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Uses ext4 on a loop device whose backing store is full. Skipped without the right to mount. */
@EnabledOnOs(OS.LINUX)
class FailingDiskTest {
  /**
   * A loop device reports a partly written request as a success, so no request may span a batch.
   */
  private static final int FILE_BYTES = 64 << 10;

  @TempDir Path directory;

  @Test
  void writeErrorFailsEveryBatchThatItAffected() throws Exception {
    try {
      assumeTrue(
          runShell(
              """
              mkdir store disk && mount -t tmpfs -o size=32m tmpfs store &&
              truncate -s 64m store/image && mkfs.ext4 -q -b 4096 -O ^has_journal store/image &&
              mount -o loop store/image disk
              """));
      Path disk = directory.toRealPath().resolve("disk");
      List<String> paths = IntStream.range(0, 200).mapToObj(Integer::toString).toList();
      for (String path : paths) {
        Files.write(disk.resolve(path), new byte[FILE_BYTES]);
      }
      // The files' zeroed blocks lose their backing, while the metadata stays writable.
      assertThat(
              runShell(
                  "sync -f disk && fallocate -d store/image && (cat /dev/zero >store/fill; true)"))
          .isTrue();
      for (String path : paths) {
        Files.writeString(disk.resolve(path), "x".repeat(FILE_BYTES), StandardOpenOption.WRITE);
      }
      LinuxRoot root = new LinuxRoot(disk.toString());
      assertThatIOException()
          .isThrownBy(() -> LinuxSync.syncFileSystem(root, paths.subList(0, 100)));
      assertThatThrownBy(() -> LinuxSync.syncFileSystem(root, paths.subList(100, 200)))
          .isInstanceOf(PartialSyncException.class);
    } finally {
      var _ = runShell("umount disk; umount --lazy store");
    }
  }

  private boolean runShell(String command) throws Exception {
    return new ProcessBuilder("sh", "-c", command).directory(directory.toFile()).start().waitFor()
        == 0;
  }
}
