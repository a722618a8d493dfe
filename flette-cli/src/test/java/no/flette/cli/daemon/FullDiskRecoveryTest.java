package no.flette.cli.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.cli.home.Home;
import no.flette.cli.home.NodeKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FullDiskRecoveryTest {
  /** Fails at every start. Its shutdown hook blocks, like a daemon's whose loop has failed. */
  static final class FailingDaemon {
    private FailingDaemon() {}

    public static void main(String[] arguments) {
      Runtime.getRuntime().addShutdownHook(new Thread(new CompletableFuture<Void>()::join));
      new FullDiskRecovery(new Home(Path.of(arguments[0])))
          .restartIfDiskFull(new IOException("SQLITE_FULL"));
    }
  }

  @Test
  void stopSignalCancelsAPendingRestart(@TempDir Path directory) throws IOException {
    Files.createFile(new Home(directory).getConfigFile(NodeKind.DEVICE));
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                FailingDaemon.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    try (BufferedReader output = process.inputReader(UTF_8)) {
      assertThat(output.lines().filter(line -> line.contains("restarting")).findFirst())
          .isPresent();

      process.toHandle().destroy();

      assertThat(process.onExit()).succeedsWithin(Duration.ofSeconds(30));
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
