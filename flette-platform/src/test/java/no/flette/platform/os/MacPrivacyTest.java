package no.flette.platform.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.NoRouteToHostException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import org.junit.jupiter.api.Test;

class MacPrivacyTest {
  @Test
  void explainsOnlyDenialsAndOnlyOnMacOs() {
    IOException denied = new FileSystemException("Documents", null, "Operation not permitted");
    IOException unreachable = new IOException("cannot connect", new NoRouteToHostException());

    assertThat(MacPrivacy.formatHint(OperatingSystem.MACOS, denied)).contains("Documents");
    assertThat(MacPrivacy.formatHint(OperatingSystem.MACOS, unreachable)).contains("local network");
    assertThat(MacPrivacy.formatHint(OperatingSystem.MACOS, new NoSuchFileException("a")))
        .isEmpty();
    assertThat(MacPrivacy.formatHint(OperatingSystem.LINUX, denied)).isEmpty();
  }
}
