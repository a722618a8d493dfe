package no.flette.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.cli.cluster.NodeProcess;

/** The outcome of a child process. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  /** Runs the launcher that the system property {@code flette.launcher} names. */
  public static CommandResult runFlette(String... arguments) throws IOException {
    return runCommand(new ProcessBuilder(NodeProcess.createCommand(arguments)));
  }

  /** Runs a process to its end. Output goes to files, so no pipe can fill up. */
  public static CommandResult runCommand(ProcessBuilder builder) throws IOException {
    Path output = Files.createTempFile("flette-stdout-", ".txt");
    Path errorOutput = Files.createTempFile("flette-stderr-", ".txt");
    try {
      Process process =
          builder.redirectOutput(output.toFile()).redirectError(errorOutput.toFile()).start();
      process.getOutputStream().close();
      int exitCode = process.onExit().join().exitValue();
      return new CommandResult(exitCode, Files.readString(output), Files.readString(errorOutput));
    } finally {
      Files.delete(output);
      Files.delete(errorOutput);
    }
  }

  /** Returns the standard output, or fails unless the exit code is 0. */
  public String requireSuccess() throws IOException {
    if (exitCode != 0) {
      throw new IOException("exit code %d: %s%s".formatted(exitCode, output, errorOutput));
    }
    return output;
  }
}
