package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the probe on a real disk, with a substitute for the unlink of an NFS client. */
@EnabledOnOs(OS.LINUX)
class UnlinkProbeTest {
  @TempDir Path root;
  private FileSystem fileSystem;

  @BeforeEach
  void createFile() throws IOException {
    fileSystem = FileSystems.openRoot(root);
    Files.writeString(root.resolve("file"), "text");
  }

  @Test
  void openFileOnNfsIsInUseUntilItsClose() throws IOException {
    FileSystem nfsClient =
        (FileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("deleteUnlessBusy")) {
                    fileSystem.renamePath((String) arguments[0], ".nfs0001");
                    return true;
                  }
                  return method.invoke(fileSystem, arguments);
                });

    assertThat(UnlinkProbe.isInUse(nfsClient, "file", "link")).isTrue();
    assertThat(fileSystem.isInUse("file", "link")).isTrue();
    fileSystem.deleteFile(".nfs0001");
    assertThat(fileSystem.isInUse("file", "link")).isFalse();

    assertThat(fileSystem.listNames("")).containsExactly("file");
    assertThat(root.resolve("file")).hasContent("text");
  }

  @Test
  void linkOfAnInterruptedProbeIsNoUse() throws IOException {
    fileSystem.createHardLink("file", "link");

    assertThat(fileSystem.isInUse("file", "link")).isFalse();

    assertThat(fileSystem.listNames("")).containsExactly("file");
  }
}
