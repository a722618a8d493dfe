package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.home.Release;
import picocli.CommandLine.IVersionProvider;

/** Supplies the output of {@code --version}. */
final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    return new String[] {"flette " + Release.readVersion()};
  }
}
