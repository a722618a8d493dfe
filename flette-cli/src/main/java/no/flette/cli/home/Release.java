package no.flette.cli.home;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Properties;

/** The release of this program. */
public final class Release {
  private static final String RESOURCE = "/META-INF/maven/no.flette/flette-cli/pom.properties";

  private Release() {}

  /** Reads the version that Maven records in the jar. */
  public static String readVersion() throws IOException {
    Properties properties = new Properties();
    try (InputStream input = Release.class.getResourceAsStream(RESOURCE)) {
      properties.load(input);
    }
    return Objects.requireNonNull(properties.getProperty("version"));
  }
}
