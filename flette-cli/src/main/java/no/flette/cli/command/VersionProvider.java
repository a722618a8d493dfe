package no.flette.cli.command;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import picocli.CommandLine.IVersionProvider;

/** Reads the version that Maven records in the jar. */
final class VersionProvider implements IVersionProvider {
  private static final String RESOURCE = "/META-INF/maven/no.flette/flette-cli/pom.properties";

  @Override
  public String[] getVersion() throws IOException {
    Properties properties = new Properties();
    try (InputStream input = VersionProvider.class.getResourceAsStream(RESOURCE)) {
      properties.load(input);
    }
    return new String[] {"flette " + properties.getProperty("version")};
  }
}
