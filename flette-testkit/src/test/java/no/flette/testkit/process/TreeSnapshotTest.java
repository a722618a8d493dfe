package no.flette.testkit.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreeSnapshotTest {
  @TempDir Path root;

  @Test
  void reportsEveryKindOfDifference() throws IOException {
    for (String name : List.of("content", "mode", "removed", "time", "unchanged")) {
      Files.setLastModifiedTime(Files.writeString(root.resolve(name), "a"), FileTime.fromMillis(0));
    }
    Files.createSymbolicLink(root.resolve("link"), Path.of("a"));
    TreeSnapshot expected = TreeSnapshot.readTree(root);

    Files.setLastModifiedTime(
        Files.writeString(root.resolve("content"), "b"), FileTime.fromMillis(0));
    Files.setPosixFilePermissions(
        root.resolve("mode"), PosixFilePermissions.fromString("rwx------"));
    Files.setLastModifiedTime(root.resolve("time"), FileTime.fromMillis(1));
    Files.delete(root.resolve("removed"));
    Files.delete(root.resolve("link"));
    Files.createSymbolicLink(root.resolve("link"), Path.of("b"));
    Files.createDirectory(root.resolve("added"));
    Files.createDirectory(root.resolve(".flette"));

    assertThat(expected.listDifferences(TreeSnapshot.readTree(root)))
        .map(line -> line.substring(0, line.indexOf(':')))
        .containsExactly("added", "content", "link", "mode", "removed", "time");
    assertThatIOException()
        .isThrownBy(() -> expected.verifyTree(root))
        .withMessageContaining("differs at 6 paths");
  }

  @Test
  void generatesTheSameImportTreeFromTheSameSeed() throws IOException {
    long size = TestFiles.writeImportTree(root.resolve("first"), 60, 1);
    assertThat(TestFiles.writeImportTree(root.resolve("second"), 60, 1)).isEqualTo(size);
    TestFiles.writeImportTree(root.resolve("other"), 60, 2);

    Path file = Path.of(TestFiles.getImportPath(59));
    Path first = root.resolve("first").resolve(file);
    assertThat(Files.mismatch(first, root.resolve("second").resolve(file))).isNegative();
    assertThat(Files.mismatch(first, root.resolve("other").resolve(file))).isNotNegative();
  }
}
