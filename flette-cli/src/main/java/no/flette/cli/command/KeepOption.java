package no.flette.cli.command;

import java.time.Duration;
import no.flette.cli.home.Durations;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The option of the commands that create a milestone. */
final class KeepOption {
  @Option(
      names = "--keep",
      required = true,
      paramLabel = "DURATION",
      converter = Converter.class,
      description = "How long the servers keep it, such as 90d or 10y.")
  Duration duration = Duration.ZERO;

  static final class Converter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) throws Exception {
      return FletteCommand.createConverter(Durations::parseDurationOrYears).convert(text);
    }
  }
}
