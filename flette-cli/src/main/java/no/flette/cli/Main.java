package no.flette.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Calendar;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import no.flette.cli.command.FletteCommand;
import no.flette.cli.daemon.Daemon;
import no.flette.platform.os.OperatingSystem;
import no.flette.platform.os.WindowsConsole;

/** The entry point of {@code flette}. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    if (OperatingSystem.CURRENT != OperatingSystem.WINDOWS) {
      System.exit(runCommand(arguments));
    }
    String architecture = System.getProperty("os.arch");
    if (!architecture.equals("amd64")) {
      // Netty has no BoringSSL for Windows on Arm, which emulates an x64 JDK.
      System.err.println(
          "flette: the JDK is for " + architecture + "; set JAVA_HOME to an x64 JDK");
      System.exit(1);
    }
    int codePage = WindowsConsole.replaceCodePage(WindowsConsole.UTF8_CODE_PAGE);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> WindowsConsole.replaceCodePage(codePage)));
    System.exit(runCommand(WindowsConsole.readArguments(Main.class.getName())));
  }

  private static int runCommand(String[] arguments) {
    // Closing waits for the loads, so that an early exit leaves no extracted library behind.
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("preload").factory())) {
      if (arguments.length > 1 && arguments[0].equals("device") && arguments[1].equals("run")) {
        threads.execute(() -> Daemon.preloadLibraries());
        // The logger and Netty would each initialize one of these in turn.
        var _ = threads.submit(() -> Calendar.getInstance());
        var _ = threads.submit(() -> SSLContext.getInstance("TLS"));
      }
      return FletteCommand.executeCommand(
          new PrintWriter(System.out, true, StandardCharsets.UTF_8),
          new PrintWriter(System.err, true, StandardCharsets.UTF_8),
          arguments);
    }
  }
}
