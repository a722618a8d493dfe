package no.flette.cli.desktop;

import java.io.IOException;
import java.time.Duration;
import no.flette.platform.os.OperatingSystem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows alerts with the operating system's own tool. No script contains the text of an alert. */
public final class DesktopNotifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DesktopNotifier.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A toast needs a registered application ID, so the script uses that of PowerShell. */
  private static final String WINDOWS_SCRIPT =
"""
$manager = [Windows.UI.Notifications.ToastNotificationManager, Windows.UI.Notifications, ContentType = WindowsRuntime]; \
$xml = $manager::GetTemplateContent('ToastText02'); \
$texts = $xml.GetElementsByTagName('text'); \
$texts.Item(0).InnerText = $env:FLETTE_TITLE; \
$texts.Item(1).InnerText = $env:FLETTE_BODY; \
$id = '{1AC14E77-02E7-4E5D-B744-2EB1AE5198B7}\\WindowsPowerShell\\v1.0\\powershell.exe'; \
$manager::CreateToastNotifier($id).Show([Windows.UI.Notifications.ToastNotification]::new($xml))\
""";

  private DesktopNotifier() {}

  public static boolean isEnabled() {
    return !"off".equalsIgnoreCase(System.getenv("FLETTE_NOTIFICATIONS"));
  }

  /** Returns at once. A failure, as on a computer without a desktop, is only logged. */
  public static void showAlert(Alert alert) {
    Thread.ofPlatform()
        .name("notification")
        .daemon()
        .start(() -> {
          try {
            runProcess(createProcess(alert));
          } catch (IOException | InterruptedException error) {
            LOGGER.info("Cannot show the notification '{}': {}", alert.title(), error.getMessage());
          }
        });
  }

  private static ProcessBuilder createProcess(Alert alert) {
    String title = "Flette: " + alert.title();
    return switch (OperatingSystem.CURRENT) {
      case WINDOWS -> {
        ProcessBuilder builder =
            new ProcessBuilder(
                "powershell.exe", "-NoProfile", "-NonInteractive", "-Command", WINDOWS_SCRIPT);
        builder.environment().put("FLETTE_TITLE", title);
        builder.environment().put("FLETTE_BODY", alert.body());
        yield builder;
      }
      case MACOS ->
          new ProcessBuilder(
              "osascript",
              "-e",
              "on run argv\ndisplay notification (item 2 of argv) with title (item 1 of argv)\nend run",
              title,
              alert.body());
      case LINUX, OTHER ->
          new ProcessBuilder(
              "notify-send", "--app-name=Flette", "--", title, escapeBody(alert.body()));
    };
  }

  /**
   * notify-send expands backslash escapes in a body, and the desktop parses the result as markup.
   */
  private static String escapeBody(String body) {
    return body.replace("\\", "\\\\")
        .replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;");
  }

  private static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    process.getOutputStream().close();
    if (!process.waitFor(TIMEOUT)) {
      process.destroyForcibly();
    }
    if (process.waitFor() != 0) {
      throw new IOException(
          "%s exited with code %d".formatted(builder.command().getFirst(), process.exitValue()));
    }
  }
}
