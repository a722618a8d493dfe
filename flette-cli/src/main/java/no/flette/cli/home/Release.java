package no.flette.cli.home;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Properties;

/** The release of this program. */
public final class Release {
  private static final String RESOURCE = "/release.properties";

  private Release() {}

  /**
   * Reads the version and the commit that the build records in the jar, such as {@code
   * 0.2.0+1a2b3c4d}.
   */
  public static String readVersion() throws IOException {
    Properties properties = new Properties();
    try (InputStream input = Release.class.getResourceAsStream(RESOURCE)) {
      properties.load(input);
    }
    return Objects.requireNonNull(properties.getProperty("version"));
  }
}
