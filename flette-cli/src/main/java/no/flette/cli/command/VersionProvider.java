package no.flette.cli.command;

import no.flette.cli.home.Release;
import java.io.IOException;
import picocli.CommandLine.IVersionProvider;

/** Supplies the output of {@code --version}. */
final class VersionProvider implements IVersionProvider {
@Override
public String[] getVersion() throws IOException { return new String[] {"flette " + Release.readVersion()}; }
}
