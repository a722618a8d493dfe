package no.flette.cli.desktop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** regressions/load/service_restart_kills_opened_application.py shows the effect under systemd. */
class ServiceFilesTest {
  private static final Path SERVICES = Path.of("../packaging/services");

  @Test
  void stopOfTheDeviceServiceLeavesOpenedApplications() {
    assertThat(SERVICES.resolve("systemd/flette-device.service"))
        .content()
        .containsPattern("(?m)^KillMode=process$");
    assertThat(SERVICES.resolve("launchd/no.flette.device.plist"))
        .content()
        .containsPattern("<key>AbandonProcessGroup</key>\\s*<true/>");
  }
}
